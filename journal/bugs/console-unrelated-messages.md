# The console gave unrelated messages

- **Found by:** a tester (a model).
- **How it showed:** A validator's Bookings card said to check the input. An empty pool or a booking without legs got another mistake's message.
- **Cause:** The page sent requests that could never be valid, and explained the error by its field.
- **Fix:** It says what is wrong before it sends them.
- **Test:** `crates/gateway/console/tests/page.test.js`, in Chromium: a form without a pool or without legs says so; a validator says where a marketplace's bookings are.
- **Cost:** None.
