# Leaders that hung left a verdict to the merge

**Found** by the model that fixed [the same for crashes](crashes-give-verdict-up.md), and shown by a test. It wasn't seen on real processes.

**How it showed.** Solo leaders with a third of the weight fell silent one after another, each before it had recorded the verdict. No later leader tried, so the holds and cancellations of the last joint blocks freed no units until the merge.

**Cause.** Only a broken connection kept a failed round from counting against the verdict. Silence still counted, for fear that starved leaders beside a faulty partner would never give it up.

**Fix.** A round counts only if its leader's heartbeat isn't late when it ends. That is sooner than suspicion, since the others' timeout votes may end the round before this validator's margin has passed.
The fear doesn't hold: a leader whose verdict is refused goes on beating, a starved one announces its slower pace, and each round decides a block of own business before it tries the verdict. No voting rule has changed.

**Cost.** Beside a partner that hides a verdict, a round whose leader happens to be late doesn't count, so one more fails.

**Test.** `nor_do_leaders_that_hang_one_after_another` in `consensus/tests/scenarios/powers.rs`.
