# Who checks an import

**Problem.** Every voter of a destination spent a pairing on each import, which is more than all of a light block may cost. Convoys put the votes of many blocks under one signature, but each import would still have had its own pairing at some 45 validators. A pull has one import from the base chain, or two from a sibling, and as many acknowledgments.

**Choice.** An import keeps its proof, and the leader verifies it. Only the importing ledger's validators check the import. A table that a process's replicas share tells them whether their own replica of the source has verified that decision, and only otherwise do they verify the signature.

## Options

| | Verdict |
|---|---|
| Drop the proof, and wait for the own replica | A voter whose replica lags or has lost its disk couldn't vote, and neither could a leader from a partner's set judge what it is sent. |
| Skip the pairing only for the very quorum that was verified here | Each region's aggregator makes its own sum, so that would mostly miss. It is the rule for leaders, whose proof must convince the voters that lag. |
| Learn of decisions from the exports that relayers carry | Exports are spaced out, and each validator exports from another block. The leader's block would often be none of them. |
| Name the set by its number | Retired keys can give a lagging replica another set under that number. The table has the set's hash, and the domain. |
| Fill the table from the log at a start | A replay verifies no signature, and may run under other sets than those that once verified it. |
| **One table for each process, filled by each relayer with what its replica has just verified** | Chosen. It holds 65,536 digests at most. A base chain's decisions also come [by MACs](a-rare-bundles-way.md#decisions-without-a-pairing). |

## Why it is safe

A false import harms only the ledger whose units it makes up. To a partner it is no worse than what that ledger could do if it were faulty, and the promises hold then. So partners needn't check, if their word counts for nothing. `models/imports.py` tries every schedule of three correct validators, a faulty one, and a partner that signs anything.

| Form | Result |
|---|---|
| The own replica has the ledger's decision | holds |
| It has executed the source's block, has a polka on it, has locked it, or has a partner's decision | sells twice |
| A partner's polka or partial polka vouches, or a vote that was cast for the partner | sells twice |
| A vote on the block's child needs no check | sells twice |
| Nobody is followed (rule 6), or a validator's own earlier vote doesn't vouch | stops for good |

The last line was a surprise. A true import with a false signature is now taken by some voters and not by others, so a block can be locked that nobody can prove once the tables have forgotten its source. Rule 6 was there for blocks that grow old, and covers this too. The model's destination has two ballots, to keep it at seconds. Three gave the same results.

Polkas and partial polkas were counted for each ledger already. Earlier votes were not: a joint vote for one ledger vouched for the block on every chain. That was sound while every voter checked everything, except that a validator which rejoins records its ledger's *decision* as its vote. A faulty partner's decision could so vouch at a validator that serves both. For imports, only a vote for that very ledger counts now.

## Tests

The simulator's smuggler (`crates/sim/src/smuggling.rs`) leads a joint ballot. It orders a made-up import, or a true transfer from a block that is executed and can't be decided. Then it shows everybody the partners' real votes, and proposes a child. The judge looks at each correct validator's votes, and needs no fork or second sale. Faulty leaders also spoil the signatures of true imports.

| Taken out, over seeds 0 to 31 | Seeds that fail |
|---|--:|
| A source's block must be decided, and not only executed | 5 |
| The partial polka must be the own ledger's | 1 |
| The polka must be the own ledger's | 0 |

The last is a gap. It seems to need a Byzantine partner's quorum, and that partner's validators seldom lead a joint ballot when the smuggler's turn comes. Twenty more seeds with such a partner didn't catch it either. The model, the `false-import` scenarios of `modelcheck` and a test of the voter cover that rule. The first smuggler proposed beside its own replica's blocks, and waited half a second between steps. It got a partner's polka in 2 runs of 64, and now gets one in 4 and orders an early import in 15.

## Figures

The `small` network has seven validators, four of them the hotel's. Each of 40 flights pulled its room, at three a second, in a development build with WAN delay on a busy machine. These are the pairings that all validators together spent on imports and acknowledgments, for each bundle, in one run.

| The room lies | Before | After |
|---|--:|--:|
| on the base chain | 6.4 | 0.05 |
| in a sibling | 15.0 | 0.10 |

The saving grows with the voters. A pairing is left where a proposal outruns its source's decision, or a leader is sent another validator's wording.
