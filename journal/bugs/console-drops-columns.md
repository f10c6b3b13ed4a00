# The console dropped partitions in silence

- **Found by:** a tester (a model).
- **How it showed:** With over six partitions a pool with free rooms showed only dashes.
- **Cause:** The columns were cut to the six fullest for the whole page.
- **Fix:** A last column adds up the other free units, as does a last row after a refusal.
- **Test:** `crates/gateway/console/tests/page.test.js`, in Chromium: free units in partitions without a column are counted. The node's answers are mocked.
- **Cost:** None.
