# An account's `chimera pool` leaves out the partitions of others (open)

- **Found by** a tester (a model).
- **Cause.** An account's gateway is shown the partitions that it has used or that the operator has stocked. The command says how many it leaves out.
- **Not fixed, and not tried.** Their rows would tell a marketplace where its rivals book. `chimera available` counts their free units without that.
- **Test.** `an_accounts_pool_command_shows_the_units_that_others_have_pulled` in `chimera/tests/openings/reads.rs` is expected to fail.
