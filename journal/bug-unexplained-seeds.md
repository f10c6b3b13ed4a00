# Two seeds of the release's sweep are not explained

**Found by** the simulator, on 50a93d0b. Any later commit may give these seeds other runs, so neither is a test.

- Seed 4500001798: a replica charged a ledger 3,249,119 bytes for solo blocks for which the judge allows 2,574,786, and 524,288 for quorums. That ledger changed its validators 66 times beside a Byzantine newcomer.
  The same run passes the judge of 5aabccd7, which has [been narrowed](stricter-judges.md) since. Neither counts what a block adds to the state, which the product charges.
- Seed 4500001924: a batch waited for three of another account's. The judge of floods has [a suspected false accusation](bug-flood-judge-misreads-the-queue.md) with the same words.

Both may be the judges' mistakes, but that wasn't shown, so neither judge was loosened.
