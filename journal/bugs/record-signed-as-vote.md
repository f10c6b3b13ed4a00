# Two more ways for a correct validator to sign twice

**Found** by a model testing 0.4.0, on the production modules. Neither was shown on real processes. A ledger expels a validator for either.

**Causes.**

- A validator records the decision on which it rejoins as its own vote. [An earlier fix](vote-for-the-rejoining-block.md) barred a 1b for that block, but `Voting::repeat` signed straight from the record.
- A 1b that an old copy lacked was excused if it was of the log's last rank, which a restarted validator sat out. That dated from [unsynced votes](../unsynced-votes.md). But a rejoin ends the sitting out after two blocks,
  and the validator could then vote at the height of the forgotten 1b.

**Fix.** Only a `Cast` can be signed, and the voter repeats only what it has cast in this run. Any vote that a log lacks now shows it to be old. `models/rejoining.py` finds evidence under each old rule, and none under the new ones.
It has one ballot for the last votes: with two it did not finish in two minutes.

**Cost.** Damage that takes just a log's last 1b now costs 64 blocks, as it did for a 2a. The scenario `a_polka_whose_block_every_voter_has_lost_stops_nothing` had all validators forget a synced 1b. They now lose only its block.

**Tests.** `a_real_vote_is_repeated_and_the_decision_on_which_a_validator_rejoined_is_not` and `a_log_that_lacks_only_a_1b_of_its_last_rank_is_old` in `consensus/src/steps/voting.rs`.
