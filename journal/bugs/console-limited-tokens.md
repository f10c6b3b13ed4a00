# The console didn't work with limited tokens

- **Found by:** a tester (a model).
- **How it showed:** A prefix token saw no pools, and Give up locked the form if the token couldn't cancel.
- **Cause:** The page searched outside the prefix, and took `unauthorized` for an unknown outcome.
- **Fix:** It searches within the prefix that `/v1/me` gives. Give up says that the booking was made and can't be cancelled with this token.
- **Test:** `crates/gateway/console/tests/page.test.js`, in Chromium: a token with a prefix sees its pools, and learns that it may not cancel.
- **Cost:** None.
