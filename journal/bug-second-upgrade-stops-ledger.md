# A second upgrade from 0.1.0 stopped the ledger

**Found** on real processes on 2027-01-08, by a model that tested the operator's tools, and had written none of the code.

**How it showed.** A network was upgraded, went back to 0.1.0 by restoring every copy, and was upgraded again. Every validator then took its disk for an old one.

**Cause.** `DATA_DIR.votes` kept the votes of the abandoned attempt, and the manual said never to remove it.

**Fix.** The way back now removes those folders. The program is unchanged, since its disks were indeed older than their votes.

**What was not chosen.** Ignoring the folder for a directory of an older format would let a copy from before the upgrade pass for the latest when it is restored by mistake.

**Test.** None in the suites. The tester's case was run again with that step.
