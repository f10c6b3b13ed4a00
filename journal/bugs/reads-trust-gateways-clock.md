# Reads trusted their gateway's clock

**Found by** a model testing the fixes for 0.4.0.

**How it showed.** At a gateway whose clock was ahead, `check` and `search` called sales ended that weren't. An account's first read of a partition that others had opened never got an answer.

**Cause.** The end of sales was compared with the gateway's clock. The pull that introduces an account was dated by it too, and each was refused as expired.

**Fix.** Those reads take the last time that validators have vouched for in a roll call, and add what the monotonic clock has run since. An expired introduction is sent again with its block's time.

**Tried.** Subtracting the measured error failed the script, which reads just after the clock has jumped.

**Left.** An error of under 2.5 s stays, and so does any in the first seconds of a gateway that starts with a wrong clock.

**Test.** `a_gateway_with_a_wrong_clock_judges_the_end_of_sales_by_the_ledgers`. Only the script covers the introduction. The fix cost nothing.
