# Giving up a missing block halved a partner's bundles

**Found** on 2027-01-08 by a model that tested that flag, and had written none of the code.

**How it showed.** The hotel went back to a backup from before 400 bundles, and a bit had flipped in rail's only copy of one block. `--give-up-missing` dropped them all at the hotel, while rail kept them, and the partition stayed apart.

**Cause.** The check for a partner's bundles took a chain that it couldn't follow for one without bundles.

**Fix.** Such a plan is refused, unless `--without` names the partner. Nothing rebuilds the hotel's half from the partner's state. If the partner's only validator restarts on that damaged disk, it lacks the bundles too. A plan then needs no flag, and says that later bookings are gone.

**Cost.** That ledger has no recovery that keeps those bundles until some disk supplies the block.

**Tests.** `a_block_that_a_partner_has_decided_is_not_given_up_behind_its_back` in `chimera/tests/service/recovery/damage.rs`.
