# Recovering partitions that opened by themselves

**Problem.** A recovery took its partitions from the directory. Opened ones are listed only by the base chain, which is what has lost blocks. So a plan was refused as soon as the ledger had opened any side. Taking the base chain's list would
have been worse: one that has lost an opening has that side's units free again, while partners hold their bookings, and it would give the id to a second chain.

**Choice.** The plan takes in every opening that anybody can prove, and the base chain's recovery lists those sides again under their old ids and epochs. They are then recovered like any partition.

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| A lost side's id | A new serial, from the plan's time | The partners' sides must close first, which can take a year, and its bookings could not be cancelled. | The old one |
| Finding sides | Trying every combination | 24 ledgers have two thousand of up to four. | One question on each ledger's base chain |
| A silent partner | Going on | Its bundles' units would be restocked. | The plan is refused, unless `--without` names that ledger |
| Who may ask | Anybody | The answer shows whom a ledger deals with. | One of that ledger's validators. Others learn only whether there is any such side, as a fetch of an opening already shows |
| An answer's proof | A quorum's word | A faulty partner could make a disk log a false opening. | The signed opening, with the base handovers that lead to its set |
| Openings of epochs before the kept block | Taking them in | Retired keys could add a side that nobody can sign for. | They are ignored |
| Running a lost side | Starting every folder on the disk | A folder that a crash left empty would count as a lost disk. | A marker file, which `plan` and `sign` write, and the base chain's list removes |
| A certificate with no opening | Ignoring it | Its booking would be lost. | The side begins anew, under the earliest set that signed one |

A side with no block has no set in its state, so its recovery's block begins with the opening. A partner that has lost the side too doesn't run it, and its answer that it has none stands in for the canvass. The first version waited for it, and so neither ledger could go first.

Two more mistakes showed only on real processes. An emptied validator that hears of a lost handover first can fetch no block of its base chain, and so starts no side, which the plan took for a missing quorum.
And a side that is restored from certificates knows no account, so reads that name no partition passed it over and called its bundles unknown. The base chain's recovery now lists those accounts.

The commands work on 64 partitions at once, since each would wait three seconds for the same dead validator at every step. The first partition's pledges still come alone, so that two plans can't each win some.

## Figures

A hotel with four validators and ten partners lost every disk under load, and went back to a backup from before 86 of its 174 sides had opened. With one validator dead, `plan` took 22 s, each `sign` 23 to 24 s and `finish` 43 s.
With all four running and 147 sides they took 12 s, 13 to 15 s and 42 s. Each is one run of a development build, on shared cores at a load average of about 55. Those runs also found that [clients rejected writes to many partitions](bugs/write-to-many-partitions-not-believed.md).

Once that was mended, a run with 92 sides, 46 of them lost, read back all 602 certified bundles, booked in every combination again, and sold each of the 1,500 rooms exactly once.

## What is left

- A side that is given up with `--without` keeps its id. If the partner returns, the two openings are rivals, and that combination takes no more bundles.
- A side needs the keys of its own last provable set. One that no partner, gateway or archive has followed since the backup may need keys that have retired.
- A recovery's blocks name all of the ledger's partitions, and make each a holder of every pool.
