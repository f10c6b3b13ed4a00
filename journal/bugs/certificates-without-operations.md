# Certificates without their operations restored too little

**Found by** testers (models), with random histories.

**How it showed.** A recovery from bare certificates lost extensions, `on_revoke` and replacements. A hold lapsed early, a bundle was later revoked whole, or a replaced booking stood beside its replacement, and kept a unit that had gone to another partition.

**Cause.** A certificate has only its operation's digest.

**Fixed: extensions.** The certificate has the new deadline, and a hold's time then gives `hold_ms`. The plan hashes that operation for each open hold of the account. Trying every pair would take a billion hashes for 10,000 extensions and 100,000 holds, so it tries only lengths in whole seconds. One that a deadline for cancelling cut short can't be found either.

**Failed: `on_revoke` and `replaces`.** They are fields of a booking, whose digest also covers every option of every leg, and the traveler's salted digest. The outcome shows only the option that was taken, so the body can't be rebuilt, and two histories that differ in those fields give certificates that differ only in a hash.
No planner can therefore tell them apart. Putting both into the leaf would mend future certificates, but changes the format that three verifiers check, and shows the earlier booking's key to whoever holds the certificate. That wasn't built. Taking `leg` as the default would leave halves of bundles that never asked for it.

**Cost.** None.

**Tests.** `an_extension_is_restored_from_its_certificate_alone` in `inventory/tests/inventory/lost_changes.rs`. There `a_certificate_alone_shows_that_a_bundle_is_revoked_by_leg` and `a_certificate_alone_shows_which_booking_it_has_replaced` are expected to fail.
