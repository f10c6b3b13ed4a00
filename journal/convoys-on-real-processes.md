# What the tests of real processes found in convoys

## Problem

[The engine](convoy-engine.md) had run only in scenarios. The 660 tests that start nodes or processes were then run with it, on a machine that was busy with other work.

The first run passed everything, and proved nothing. A copied build folder was newer than the changed constant, so cargo kept the old one. That showed only when a new program met an old one in one test, and the two used different links.

## What they found

| Fault | Cause | Remedy |
|---|---|---|
| No outcome ever had overlap assurance. | A leaf's decision left the engine only with every ledger's part. | The captain shows the polka and the parts that it has, once the next is 150 ms overdue. |
| An archive was sent a block after its permit had lapsed. | Validators go by decided keys, and put off decisions for 800 ms. | A block that changes keys has its decision verified at once. |
| A gateway that had missed its removal answered local reads for ever. | A lent partition is dormant at once, and a removed follower gets no digest. A dormant leader would have had the same effect. | Validators tell it once, and a follower that is called unknown stays awake. |
| A captain stopped before its partitions had another. | Only a term's own leader counted. | It waits for them too. |
| A new captain built a rival block. | Probably a voter that cast a waiting vote for the last captain after its report. This was found by reading, and no test shows it. | It drops those offers. |

## A remedy that did harm

At first every voter verified a partial decision as soon as it had one. Sums come apart just when CPU is short, so each leaf then cost two more pairings everywhere. These are single runs of
`chimera faults --seed 1 --rate 40 --fault-ms 1500 --loss 2 --faults kill-leader,pause,cut-region,wipe,kill-all` on two cores that other programs shared. The last build also had a longer beat and more patient captains, so the gain isn't this change's alone.

| Build | Longest gap after a wipe | Result |
|---|--:|---|
| No convoys, `quick` profile | 2.4 s | passed |
| Every voter shows overlap | 25.9 s | a stall of 30 s |
| Only the captain does | 5.8 s | passed |

## What is left

Convoys starve sooner than partitions with their own leaders. In that run the convoy worker had 36% of a validator's CPU and each of three base chains 18%, but the scheduler gives each thread the same share. With six networks on a few cores, base chains
took 1 to 2 s for a booking, and three fault runs and `bench::a_generated_network_books_every_combination` missed their 30 s. Every fault run's history passed the checker.
