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
