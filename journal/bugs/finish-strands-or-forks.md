# `recover finish` could strand or fork a ledger

**Found by** a model that tested backups and recovery on 2027-01-07, and had written none of the code. The fork was a documented limit.

**How it showed.** A machine came back between the signatures and `finish`. The command exited with 0, and every signer was on a dropped fork. Two signed plans could also both be finished.

**Cause.** The command delivered its handovers without asking, and took their arrival for success.

**Fix.** It first asks each partition's validators whether the handover fits. It needs a quorum that has signed no other plan since, and none that knows of a dropped decision or another handover. A quorum has signed any later plan, so the earlier can't pass. Afterwards it waits until a quorum votes.

Having signers ignore later blocks would have kept a new plan from saving them. Having them refuse the handover would have left it with those who hadn't signed, as a rival to the next.

**Cost.** The validators must run this release. A machine that returns in the moment between the question and the delivery still strands the signers, and the command then fails. Two runs for different plans at the very same time were [kept apart later](two-finishes-race.md).

**Test.** `finish_refuses_a_plan_that_another_has_replaced_or_a_returning_disk_has_overtaken` in `chimera/tests/service/recovery/mishaps.rs`.
