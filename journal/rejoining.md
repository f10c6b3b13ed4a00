# Voting again after a lost or old disk

**Problem.** A validator that has lost votes must not contradict them. The starting design had each of its ledgers open a new
ballot that carries its nonce. That replaces the leader of every partition it is in, which shows in everyone's p99.

**Choice.** The nonce goes into an ordinary block of the current ballot. Once the ledger has decided that block N without the
validator, every vote it ever sent is for a block that doesn't extend N. No such block can get a polka in N's ballot or a later one,
so the lost votes and locks can't matter, even if they are still on the wire. From then on it votes only for descendants of N.

One harm remains: an equivocating leader could have had it vote at a height that it now reaches again, in the same ballot, which
would be evidence of double signing. Validators never vote more than 64 heights above their decided block, so it also sits out 64
heights after N. The leader fills them with empty blocks.

Every restart takes this path while the ledger is making progress, since a validator can't tell that its disk is an old copy, and
peers may not be able to show it. Trusting the log after hearing from a quorum is the fallback, for when the ledger needs this
validator to move at all.

**Evidence.** The scenario tests, the simulator's wiped and rolled-back disks, and the exhaustive check (`model-check.md`).

**Cost.** 65 blocks in each partition for each restart: under a second at the default pace.

**On a saturated machine** blocks come three a second, and a fault run failed: a wiped validator was ready after 32 s, with a limit of 30. Its logs showed
live leaders thrown out as silent every few seconds, so I fixed that first. It wasn't the cause. One run each, in turn, of 34 validators wiped on `tessera`
(`chimera faults --network tessera --wan --wide --rate 300 --faults wipe,dark --fault-ms 5000 --seconds 30 --seed 51`):

| Build | Ready, s | Voting everywhere, s | Ballots in all partitions |
|---|--:|--:|--:|
| 8ee2f18 | 17.6 | 19.8 | 41 |
| A false alarm doubles the silence that a validator allows | 17.7 | 24.3 | 19 |
| And three empty blocks go ahead of each, with one vote for all four | 6.0 | 7.6 | 30, with an outage too |

With 56 wiped, and my compiler running beside them, the first two builds were ready after 22.2 and 20.5 s, with 53 and 41 ballots. What a validator waits for is heights, and what costs CPU is votes.
A faster pace for padding would have added to the load, and wasn't built.

**A first start is a restart.** A log that said "this key is new" used to let it vote at once. A copy of that log says the same,
so we looked for signs of age: a vote that a peer shows, or a block over 10 s old. A copy that was cut off, or shown only a fork
with fresh times, saw none. Options:

| Option | |
|---|---|
| Use up the key's pass at the first run, not at `init` | Covers a copy of the data disk, but not an image of the machine. |
| A flag for the first run | Ends up in a unit file. |
| **No exemption** | Chosen. It removes the signs of age too. |

The price, in one run each on `tessera` with 145 validators on one machine: the network is stocked after 16 s instead of 7, since
everyone first hears from a quorum, and a new validator is ready 3.4 s after it is added instead of 0.8. The longest gap in that
churn was 1,128 ms against 1,351. My first version had a whole new set ask for markers before it knew that it needed none, which
padded every chain with 65 blocks. With the exemption put back, 191 of 192 seeds fail the simulator's check on restarts.
