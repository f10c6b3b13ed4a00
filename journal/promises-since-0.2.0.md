# Promises whose wording got weaker after 0.2.0

A model compared the guarantees with those of 0.2.0, and asked of each weaker sentence whether a user can be worse off. That found two bugs: [pulls that never got their room back](bugs/pulls-never-get-their-room-back.md), and
[recalls that used up the solo quota](bugs/recalls-use-up-solo-quota.md).

## A held replacement at a cap needn't get the lowest free units

Nobody is worse off. A block first tries the lowest units, as 0.2.0 did, and chooses again only if that attempt is refused for a cap (`joint/attempts.rs`). So each booking that 0.2.0 committed gets the same units, and the exception covers only
bookings that it refused. The same holds for an option that is passed over for a cap.

## Lapsed holds end in steps after a merge

Up to 20,000 pools, the first block still ends them all. Beyond that no outcome differs: none of them can be confirmed, and no booking is refused for want of their units. Only the time can.

| Ending 2,000 holds on 436,000 pools, in a test build | Blocks | CPU |
|---|--:|--:|
| Rules 2 | 1 | 205 ms |
| Rules 3 | 22 | 146 ms |

In 0.2.0 every write waited for that one block, and at 20 million pools the merge never ended. Now only writes on those holds and pools wait, and other holds' expiries. They wait for about the same work, and for the gaps between the blocks.
So they can be later than in 0.2.0, by one gap for each 20,000 pools. That isn't won back.

## Pulls end after about 30,000 solo blocks

0.2.0 served them up to 50,000, and after that sold nothing of the partition and restricted the ledger. Now all that a pull could fetch has gone home from 20,000 on, so no sale is lost. The one other use of a pull is its count, for a refusal under a cap.
[Recalls now bring that](bugs/solo-partition-counts-nothing.md) up to about 37,000 blocks. From there to 50,000, a booking that 0.2.0 would have refused for its cap can be `pending`. It gets no unit either way.

## Pulls wait from 3.5 GiB on

Stock waits from 3 GiB on, so only two things take a side further. The keys and claims of pulls are forgotten after two minutes, so they only limit the rate of pulls. Operators' keys and rules stay, and a side with over 3.5 GiB of lasting state serves
no pull, where 0.2.0 did up to 4 GiB. Its bookings are `pending` until the operator moves the units, so that user is worse off.

That can't be won back in full. At 4 GiB the operator's own writes have no effect, so any rule that lets an account's pulls get there breaks P6, as 0.2.0 did. A smaller margin would only narrow the band.

## Validators with lost disks in a restricted ledger

0.2.0 let none of them vote, and now about 100 can. [Some limit must stay](bugs/restarts-shut-out-wiped-validators.md).

## A gateway that lags after an outage stays ready

The manual of 0.2.0 promised 503 while catching up. That now holds after 4 s of any lag that no outage explains. After an outage it holds [as soon as another gateway with the same keys has caught up](bugs/straggler-says-ready.md). Until then a 503 would only stop the other partitions too.

## A closed partition's partner must answer before a pool is sold out

0.2.0 refused at once, and sometimes falsely. A pool with no free units in that partition [is refused again while the partner is dark](bugs/dark-partner-bars-sold-out.md). One that has some stays `pending`, and no refusal of it could be known to be true.
