# Fault runs

Seven runs of the release build of 6152a9f, by someone who wrote none of it. **Six passed, and one failed on a stall.**
The checker found no violation in their 960,972 lines of history. No process panicked or logged an error. No run was
repeated, and no limit was changed.

```sh
# A
chimera faults --network NETWORK --wan --faults dark,kill-leader,kill-all,wipe,rollback \
    --ledger air --partition hotel+rail --fault-ms 5000 --rate 300 --seed SEED
# B
chimera faults --network tessera --wan --faults pause-leader,cut-region,churn,kill-gateway --rate 300
# C
chimera faults --wan
```

All ran on one 32-core machine, which they shared, so the times are rough. Runs 1 and 4 ran together, beside CI and a dozen
simulator jobs. Some of those jobs lasted into run 2's first round. Runs 3, 5 and 6 had one or two cores of CI beside them,
and run 7 a benchmark with a second network. *Cores* is what a run used, in spot samples under load. Clients skip a story while too many are unfinished.

| Run | Command | Seed | Cores | Lines | Skipped stories | Violations | |
|--:|---|--:|--:|--:|--:|--:|---|
| 1 | A, `tessera` | 1 | 14 | 84,226 | 5,958 | 0 | **failed** |
| 2 | A, `tessera-flat` | 1 | 20 to 31 | 264,725 | 2,760 | 0 | passed |
| 3 | B | 1 | 23 to 24 | 29,609 | 0 | 0 | passed |
| 4 | C | 1 | 4 | 90,114 | 0 | 0 | passed |
| 5 | A, `tessera` | 2 | 22 to 24 | 155,162 | 888 | 0 | passed |
| 6 | A, `tessera-flat` | 2 | 23 to 30 | 166,513 | 1,198 | 0 | passed |
| 7 | A, `tessera` | 3 | unknown | 170,623 | 1,399 | 0 | passed |

## The failure

In run 1, with air dark, hotel could not bring a unit home from `air+hotel` within 30 s: the move stayed `pending` at every
gateway. The cut took 36% of air's weight, 21% of hotel's and 11% of rail's, so hotel had its quorum. The base chains
stalled too, hotel's for 11.6 s and rail's for 8.4 s. The run's four other faults never came.

The likely cause is a lack of CPU. The machine had no idle time and a load average over 400. In one sample the run got 14
cores, where run 5 used 22 or more. Ballots were timing out before the fault. During it hotel's base chain went through
ten terms, and its side of `air+hotel` eight solo rounds, four of them led by validators that were cut off. Leaders were
still changing 48 s after the cut ended. Every open operation did get its answer in the end.

That is outside the *Progress* assumption of [Guarantees](../docs/guarantees.md), but it shows a weakness that is **not fixed**: an overloaded network
keeps changing ballots instead of settling at a slower pace. Run 5 passed with more CPU, but it also had another seed,
so it doesn't prove the cause.

## Rounds

Times are in seconds, and the number of processes hit is in brackets. A gap is the longest time without a final answer to a
booking, and includes the outage itself where a partition had no quorum. *Sold at home* counts from the fault's start.
*Recovered* (every gateway books everywhere, and every validator is ready) and *voted* count from its end.

| Run | Fault | Lasted | Longest gap | Gaps in air / hotel / rail | Sold at home | Recovered | Voted |
|--:|---|--:|--:|---|--:|--:|--:|
| 1 | `dark` air (71) | 31 | 30.8 | 30.3 / 11.6 / 8.4 | **over 30** |  |  |
| 2 | `dark` air (30) | 13.8 | 24.5 | 17.2 / 1.0 / 1.4 | 13.8 | 13.7 |  |
| 2 | `kill-leader` hotel+rail | 5.3 | 0.5 | 0.2 / 0.3 / 0.2 |  | 10.7 |  |
| 2 | `kill-all` (150) | 8.8 | 23.1 | 18.0 / 18.8 / 18.5 |  | 23.9 |  |
| 2 | `wipe` (46) | 9.8 | 1.3 | 0.9 / 0.3 / 0.7 |  | 20.2 | 22.6 |
| 2 | `rollback` (3) | 5.4 | 0.3 | 0.2 / 0.3 / 0.2 |  | 13.2 | 16.9 |
| 3 | `pause-leader` air+hotel | 3.6 | 0.7 | 0.2 / 0.3 / 0.2 |  | 0.9 |  |
| 3 | `cut-region` us-west (29) | 3.7 | 0.6 | 0.3 / 0.3 / 0.3 |  | 2.1 |  |
| 3 | `churn` rail | 4.9 | 0.4 | 0.2 / 0.2 / 0.2 |  | 0.5 |  |
| 3 | `kill-gateway` | 2.2 | 0.4 | 0.2 / 0.2 / 0.2 |  | 1.0 |  |
| 4 | `churn` air | 3.9 | 0.4 | 0.2 / 0.2 / 0.2 |  | 0.6 |  |
| 4 | `kill-leader` hotel+rail and `kill-gateway` | 2.6 | 0.6 | 0.6 / 0.3 / 0.2 |  | 4.4 |  |
| 4 | `dark` rail (2) and `pause` (2) | 3.5 | 5.0 | 0.8 / 2.7 / 3.4 | 3.5 | 1.8 |  |
| 4 | `kill-all` (13) | 2.9 | 5.7 | 5.0 / 4.6 / 4.6 |  | 3.1 |  |
| 4 | `pause` (2) | 3.3 | 0.7 | 0.2 / 0.6 / 0.7 |  | 0.6 |  |
| 4 | `wipe` (2) | 3.9 | 0.3 | 0.3 / 0.2 / 0.2 |  | 3.6 | 4.7 |
| 4 | `pause-leader` air+hotel and `kill-gateway` | 3.7 | 0.9 | 0.6 / 0.3 / 0.2 |  | 1.9 |  |
| 4 | `cut` (2) | 2.2 | 0.3 | 0.2 / 0.3 / 0.2 |  | 0.6 |  |
| 4 | `rollback` | 4.4 | 0.5 | 0.3 / 0.2 / 0.2 |  | 3.3 |  |
| 4 | `kill-gateway` | 2.5 | 0.4 | 0.3 / 0.2 / 0.2 |  | 2.2 |  |
| 4 | `cut-region` eu-central (2) | 6.8 | 8.2 | 0.3 / 0.3 / 7.2 | 6.8 | 1.7 |  |
| 4 | `kill` (2) and `kill` (2) | 5.5 | 8.2 | 7.0 / 0.4 / 7.0 | 5.5 | 5.0 |  |
| 5 | `dark` air (71) | 5.1 | 7.2 | 5.1 / 0.6 / 0.2 | 5.1 | 2.4 |  |
| 5 | `kill-leader` hotel+rail | 5.0 | 0.3 | 0.2 / 0.2 / 0.2 |  | 5.7 |  |
| 5 | `kill-all` (150) | 7.1 | 13.7 | 13.7 / 13.1 / 13.3 |  | 13.7 |  |
| 5 | `wipe` (20) | 6.6 | 0.2 | 0.2 / 0.2 / 0.2 |  | 9.9 | 11.4 |
| 5 | `rollback` (3) | 5.2 | 0.3 | 0.2 / 0.2 / 0.2 |  | 5.5 | 6.8 |
| 6 | `dark` air (30) | 5.0 | 6.6 | 6.2 / 0.3 / 0.2 | 4.9 | 1.9 |  |
| 6 | `kill-leader` hotel+rail | 5.1 | 0.3 | 0.3 / 0.2 / 0.2 |  | 7.2 |  |
| 6 | `kill-all` (150) | 7.3 | 15.4 | 13.7 / 14.3 / 13.9 |  | 17.9 |  |
| 6 | `wipe` (20) | 6.5 | 0.4 | 0.2 / 0.3 / 0.2 |  | 10.4 | 14.2 |
| 6 | `rollback` (3) | 5.2 | 0.2 | 0.2 / 0.2 / 0.2 |  | 7.7 | 9.5 |
| 7 | `dark` air (71) | 5.0 | 8.5 | 6.0 / 0.5 / 0.3 | 3.5 | 3.7 |  |
| 7 | `kill-leader` hotel+rail | 5.1 | 0.4 | 0.3 / 0.2 / 0.2 |  | 11.2 |  |
| 7 | `kill-all` (150) | 8.2 | 16.2 | 15.6 / 15.2 / 14.9 |  | 20.2 |  |
| 7 | `wipe` (7) | 5.8 | 0.6 | 0.2 / 0.2 / 0.2 |  | 7.8 | 8.8 |
| 7 | `rollback` (3) | 5.2 | 0.3 | 0.2 / 0.3 / 0.2 |  | 7.3 | 8.2 |

Run 4's `cut-region` and its last `kill` each left some ledger without its quorum. Its `rollback` did not test the vote.

## Promises

| Promise | What the records show | Checks |
|---|---|--:|
| P1: certified bundles stay | Confirmed: read back after `kill-all`, `wipe` and `rollback` | 367,152 reads |
| P2: no partial bundles | Confirmed | 165,203 |
| P3: no unit held twice | Confirmed | 111,462 |
| P4: reads are prefixes, fresh, and include their tokens | Confirmed | 211,443 fresh; 91,289 with tokens |
| P5: other base chains keep committing | Confirmed in runs 2, 5, 6 and 7, with gaps of at most 1.4 s, and in run 4 (2.7 s, with a second fault). **Gaps of 8 to 12 s in run 1** | |
| P6: no fork | Confirmed, against crashes and cuts | 279,141 |
| P6, README: a ledger brings its free units home and sells them | In 3.5 to 13.8 s in runs 2 and 4 to 7. **Failed in run 1** | |
| First option and lowest units; no false refusal | Confirmed | 110,513; 51,586 |
| One result for a key; order respects real time | Confirmed | 28,529; 278,255 |
| Cancels, holds and swaps | Confirmed | 69,471 |
| Moves; each unit in one partition | Confirmed | 23,524; 277,983 |
| An error changes nothing | Confirmed | 1,438 |
| Certificates verify, also after a change of validators | Confirmed, with the system's own verifier | 131,404 |
| A restarted validator catches up first, and votes again after losing its disk | Confirmed | |
| `overlap` answers are upheld | Hardly tested | 8 |

These runs don't judge:

- Byzantine validators, a breached margin, or whether a validator that lost its disk contradicts its votes.
- The loss of unsynced writes. [Separate machines](separate-machines.md) has power losses, on earlier commits.
- Forged certificates, who may cancel or move, the traveler's privacy, hostile peers and clients.
- The pruning of keys, how late holds expire, `search`, `feed` and account operations.
- Faults at thousands of bookings a second, or the README's performance figures.
- 1,210 reads' `pending` units, 17 reads of bookings without a verdict, and 577 free units that moves skipped, as documented.
