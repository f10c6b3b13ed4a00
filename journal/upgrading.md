# Upgrading a network whose rules change

## The problem

Release 0.1.0 is in use, and the next one changes what blocks do: a held replacement, dated leaves, a bound on work. A log
replayed under other rules gives other outcomes than its headers record, so the validator would refuse its own past. Stopped
validators also have different tails, some of them locked, and those blocks must still be executed and decided after the restart.

## Options

| | Why not, or why |
|---|---|
| Convert the data directory offline | It needs a snapshot at the very end of each log, and 0.1.0 can't be told to take one. Locked tails would still need the old rules. |
| Keep the 0.1.0 state machine beside the new one | Two copies of every fix, and a handover between them in the middle of a tree of undecided blocks. |
| A version field in the header | It changes the header's encoding, so every verifier would need two. |
| A tag in the first bytes of `body` | It could be read without the entries, but an old block can be ground to look new, and the hash gets shorter. |
| **The number in the domain of the `body` hash** | Chosen. Verifiers treat that hash as opaque. Finding a block's rules costs hashing its entries again. |

The old behaviour is a list of flags in `types/src/rules/older.rs`. New state goes into one struct for the book and one for each side,
which a snapshot of format 1 leaves at its default.

The first joint block under new rules forces a snapshot. At first it did so on a new network too, whose origin counts as rules 1,
and that shifted every later snapshot for no gain. A book that has seen no block is now exempt.

## When later rules take effect

| | |
|---|---|
| The leader counts the versions that peers state | A faulty leader can go ahead as soon as a quorum has upgraded. If a third of that quorum is faulty and then falls silent, the correct validators that are left can't follow. It also ignores gateways, which execute blocks but don't vote. |
| Every validator signs its readiness into the chain | One faulty validator blocks the upgrade, and it needs a tally in the state. |
| **Each ledger's operator consents, in its base chain** | Chosen. Only validators that know the rules accept that block, so it needs their quorum. The consent travels like any policy, and the rules of each block then follow from its parents. A leader has no choice to abuse. |

A solo block never raises the rules, since the partner's validators execute it too. The `channels` hash was meant to name the rules
as well, but a base chain that has moved on must still be able to send to a partition that hasn't, so its domain stays at 2.

With only rules 1 and 2, the agreement is tested by running it under rules 1. No release has yet rolled with it.
