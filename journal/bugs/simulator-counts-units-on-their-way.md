# The simulator counted a replica's units while a late move was on its way

**Found by** seed 1100000302 at 3d3e9021. The judge was wrong, and the product wasn't.

**How it showed.** A validator's base chain lacked two units that the simulator's books had there.

**Cause.** Beside a Byzantine partner, a move that was put off needn't be answered. This one committed while the judge waited for replicas to reach the heights that it had noted before. Its units arrived in the next block, which that validator had yet to decide.

**Fix.** If any unit has changed its place during those waits, the judge waits again for the transfers and the replicas. It then demands exactly the same.

**Test.** That seed passes.
