# Certificates without their operations restored too little

**Found by** testers (models), with random histories.

**How it showed.** A recovery from bare certificates lost extensions, `on_revoke` and replacements. A hold lapsed early, a bundle was later revoked whole, or a replaced booking stood beside its replacement, and kept a unit that had gone to another partition.

**Cause.** A certificate has only its operation's digest.

**Fixed: extensions.** The certificate has the new deadline, and a hold's time then gives `hold_ms`. The plan hashes that operation for each open hold of the account. Trying every pair would take a billion hashes for 10,000 extensions and 100,000 holds, so it tries only lengths in whole seconds. One that a deadline for cancelling cut short can't be found either.

**Fixed later: any operation that its outcome determines.** The first verdict was that a booking's body can't be rebuilt. That is so only if it has a secret. A leg with one option was asked for in one of three ways, or kept in one of four, and the outcome shows its pools, its units, the terms and the hold's length.
So the planner hashes every such body, with either `on_revoke`, and then with each of the account's earlier bookings as `replaces`, those that share a unit first. It tries each hold for an extension of any length, and for a replacement's every greater whole second. A match goes into the plan like an operation that was given, so signers guess nothing and no format changes.

Any booking may have replaced any other, so the search stops after 2^24 guesses for each source and partition. That covers about 170,000 pairs of two-leg bookings without a common unit. It passes over certificates with a salt, which would only use the guesses up.

**What no plan can find.** A traveler's digest is a hash of a name that only the marketplace has, an offer has a signature, and the outcome doesn't show the options that weren't taken. `only_a_digest_shows_whether_a_travelers_bundle_is_revoked_by_leg_or_has_replaced_another` has pairs of histories that need opposite results, and whose certificates are equal but for hashes.
Putting both fields into the leaf would mend future certificates, but every verifier of an earlier release would then reject them, and the earlier booking's key would be shown to whoever holds one. Refusing such a certificate would lose the whole booking. Neither was built.

**Cost.** A source with many bookings that can't be guessed uses up the guesses. That took 19 s for 1,500 bookings with two options, in a development build at a load of 200 on 32 cores.

**Tests.** All of `inventory/tests/inventory/guessing.rs`, `a_signer_accepts_the_operation_that_the_planner_has_found_for_a_bare_certificate`, and `an_extension_is_restored_from_its_certificate_alone` in `inventory/tests/inventory/lost_changes.rs`. There `a_certificate_alone_shows_that_a_bundle_is_revoked_by_leg` and `a_certificate_alone_shows_which_booking_it_has_replaced` have a traveler, and are expected to fail.
