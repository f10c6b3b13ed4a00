# The steps for going back left commands with validators that were given up

**Found** on 2027-01-08 by a model that tested the operator's tools, and had written none of the code.

**How it showed.** After an upgrade, a change of validators and a return to 0.2.0, `withdraw` called a true certificate unbelievable, though it took effect.

**Cause.** Commands remember the last set that they verified, and the manual didn't say to remove that.

**Fix.** The procedure has that step. The program is unchanged: to a verifier, a restored chain is just what a retired set's leaked keys would show it, so it must refuse.

**Cost.** One more step.

**Tests.** None in the suites. The finder's script passes when it takes the new step.
