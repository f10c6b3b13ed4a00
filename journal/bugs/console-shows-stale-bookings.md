# The console showed bookings as they had been

- **Found by:** a tester (a model).
- **How it showed:** The outcome card ignored amendments, revocations and cancels. Find didn't tell of a revoked leg, and kept a refusal after a waiver.
- **Cause:** The card and the refusal were drawn once, and only the feed tells why a leg has gone.
- **Fix:** The card is read again at each refresh. A refusal lasts as long as the terms that it was made on. Find adds what the page has read in the feed, which leaves out any part that it skipped.
- **Test:** `crates/gateway/console/tests/page.test.js`, in Chromium: the outcome follows an amendment and a revocation; a waiver clears the refusal of a cancel; Find tells of a revoked leg.
- **Cost:** One more read at each refresh.
- **Still open.** Find tells why a leg has gone only from the part of the feed that the page has read. Mending that takes a read of one booking's changes, or a scan of the whole feed, and was not tried. A test of the page expects the failure.
