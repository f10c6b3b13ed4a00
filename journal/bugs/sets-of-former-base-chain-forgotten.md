# A validator forgot the sets of a base chain that it ran no more

**Found** by a model, in seed 1080748956 of the simulator.

**How it showed.** After a restart without a partner's base chain, a validator knew only that ledger's first set. The partner's validators had been told that it had the latest, and didn't call again.

**Cause.** While a base chain runs, its handovers are stored in its own folder, and the lineages only point to them. At a start the lineages read only `partners/`.

**Fix.** At a start they adopt the handovers in the folder of each base chain that doesn't run. Storing all handovers twice would have needed a rule for the lines that a recovery drops.

**Cost.** Those handovers are verified once more, in the background. The simulator's processes don't do this.

**Test.** `a_validator_remembers_the_sets_of_a_base_chain_that_it_runs_no_more` in `node/tests/partners.rs`.
