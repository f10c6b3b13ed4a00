# A batch that needed a whole block never got one

**Found** by a model that tested release 0.2.0, with `account-deposes-leaders`, which still failed after [its first cause](account-deposes-leaders.md) was gone.

**How it showed.** An account sent bookings of thousands of fragmented pools. Two to four correct leaders were replaced in 65 s, for ignoring an entry.

**Cause.** A trace showed the batch in the leader's queue all the time, with no copy dropped. Its work was a whole block's. Costly blocks had slowed the pace to one in 135 ms, so each block began with a small
batch of another account, and the large one didn't fit. It was meant to lead the next block, but the fair queue's clock stayed behind its turn, so each newcomer went first.

**Fix.** The clock moves to the turn of the entry that doesn't fit. Four other ways in which a correct leader could miss a complaint's deadline were mended with it:

- The throttle could put 0.87 s between two complaints, against a deadline of 0.75 s. It now puts 0.4 s at most.
- A light complaint could wait behind several costly ones, which excuse no such wait. They now take turns apart.
- Validators excused a leader by the work that the executed batches showed, here 7,000, while its throttle had charged 200,000. While a costly complaint waits, they now estimate the work as the leader did.
- A validator's copy of an entry was dropped along with the gateway's, once that was 5 s old.

**What failed.** Counting the metered work in every block's figures gave 8 and 9 replaced leaders. The guess that the leader dropped the copies for their senders' share of time was wrong.
Giving the leader 0.87 s more for a costly complaint worked, but gave a faulty one that time too, and was taken back.

**Cost.** A light batch can wait for one full block. An account that abuses complaints has four relayed flows in place of two, and the two costly ones get up to 500,000 units a second each at the floor.
While its costly complaint waits, validators screen the entries of the blocks that serve it once more.

**Tests.** The last three in `consensus/tests/scenarios/floods.rs`, and the last two in `consensus/src/mempool/tests.rs`.
