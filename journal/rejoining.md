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
