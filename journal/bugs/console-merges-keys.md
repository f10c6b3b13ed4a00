# The console showed a key's two bookings as one

- **Found by:** a tester (a model).
- **How it showed:** One row said cancelled while a booking with that key stood in another partition.
- **Cause:** Rows were kept by account and key.
- **Fix:** They are kept by partition too.
- **Test:** `crates/gateway/console/tests/page.test.js`, in Chromium: a key has a row for each partition.
- **Cost:** None.
