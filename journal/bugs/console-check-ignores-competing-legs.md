# Check said yes to legs that compete

- **Found by:** a tester (a model).
- **How it showed:** With three rooms free, two legs of two passed.
- **Cause:** `check` judges each option by itself.
- **Fix:** Each leg is judged by the bundle's total for its pool. Caps are judged for at most 16 units, the most that an option takes.
- **Test:** `crates/gateway/console/tests/page.test.js`, in Chromium: Check adds up the legs that compete for a pool.
- **Cost:** None.
