# One faulty leader kept holds from lapsing until the merge

**Found** by the model that [made solo leaders owe a verdict](../holds-in-an-outage.md), and shown by a test. The other two ways below were found or admitted later.

**How it showed.** The units of an unsettled block's holds and cancellations can't come home. A faulty leader had three ways to keep blocks unsettled:

- In a solo round it proposed two blocks with the verdict and a false time. Every later leader then left the verdict to the merge.
- It recorded one more height now and then, since each began the validators' wait again.
- In a joint term it recorded nothing, for its whole tenure.

**Cause.** A Byzantine partner can make a verdict fail under every leader, so the tries must end. They were counted in blocks, and a block doesn't name its proposer.

**Fix.** Each validator notes the leaders whose rounds fail while it knows of a verdict to record. It gives the verdict up only once those have a third of the weight, so that one of them is correct.
A round counts whether its leader tried or not, so validators that have counted differently come to agree. The wait lasts until all is settled that could be when it began.
A joint leader is voted out once two windows of its blocks are unsettled. No voting rule has changed.

To give each leader two tries of its own was weighed too. A faulty one would spend its tries, and be excused for good when its turn came again.

**Cost.** Beside a partner that hides a verdict, rounds fail until a third of the weight has led, and not just twice. Each of them decides a block first.

**Tests.** `consensus/tests/scenarios/powers.rs`, the two tests of verdicts in `consensus/src/pacemaker/tests.rs`, and the simulator's schemers.
