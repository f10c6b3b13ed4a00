# A held replacement outlived its lapsed original

**Found** by a model that tested 0.2.0 on real processes and had written none of it (`replacement-outlives-lapsed-hold`).

**How it showed.** It read `held`, and its room booked, although it could never be confirmed.

**Cause.** A joint block ends a replacement with its original. Lapses, reads and the deadlines that gateways are told each looked only at its own deadline.

**Fix.** Under rules 3 it lapses with its original, and extracts give its units the earlier deadline. Under any rules, a replica that has the account's records reads it as pending or expired when its original is.

A later tester, also a model, showed the same at a gateway for a replacement that was made under rules 2, whose own deadline the gateway had kept. The first joint block of rules 3 now tells those deadlines again
(`so_it_is_of_one_that_was_made_under_rules_2`).

**Cost.** That block looks once at every open hold.

**Test.** `a_held_replacement_ends_with_its_original_while_a_partner_is_dark` in `crates/inventory/tests/inventory/counting.rs`, and `a_gateway_is_told_that_a_held_replacements_units_have_its_originals_deadline` in `privacy.rs` beside it.
