# A disk with dropped blocks said that it was catching up

**Found by** a model that tested backups and recovery on 2027-01-07, and had written none of the code.

**How it showed.** A disk returned after a recovery and a later change of validators, and never reported `dropped_fork`. Nor did a gateway whose dropped blocks were in a shared partition.

**Cause.** The check compared the decided block only with the last handover, and took no ledger's word in a shared partition unless the process was its validator.

**Fix.** It compares with the handover that ended the block's own epoch. An outsider believes it once every ledger says so, since one of them is then correct.

**Cost.** None.

**Test.** `a_dropped_fork_shows_after_later_handovers_too_and_to_an_outsider_once_every_ledger_has_dropped_it` in `consensus/src/facts.rs`.
