# An early `pending` had no reason

**Found** by two models that checked records of requests under faults. One run had about 200 such answers.

**How it showed.** A write was answered `pending` before its `wait_ms`, with no `reason`. The API allows that only for a write that was put off, and then names the reason.

**Cause.** A write that a block has put off may still take effect, so a later error, such as that of a partition which has gone solo, becomes `pending`. The gateway kept only the block's height.

**The fix.** It keeps the reason too. That costs nothing.

**Test.** `a_write_that_was_put_off_and_cannot_be_sent_again_says_why_it_is_pending` in `gateway`.
