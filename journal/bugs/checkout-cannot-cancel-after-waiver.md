# The checkout example couldn't cancel after a waiver

- **Found by:** a tester (a model).
- **How it showed:** An order whose cancel was once refused got 409 for good.
- **Cause:** All cancels of an order had one key, and a refusal is final for its key.
- **Fix:** A cancel takes the next key after a stored refusal, and only then.
- **Test:** `test_a_cancel_gets_a_new_key_only_after_a_refusal`.
- **Cost:** Each refused request is a write.
