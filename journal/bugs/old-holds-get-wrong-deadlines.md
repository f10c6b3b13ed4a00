# Holds of earlier releases got wrong deadlines

A model that tested upgrades to 0.4.0 found both.

**A held replacement of 0.3.0** was attested for ten minutes, and expired with its original after 25 s. Rules 4 shortened only new replacements, and answers gave the stored deadline. Reads, attestations and extensions now give the lesser of that and what the original allows, from one function, `Live::expires_ms`. An operator's gateway knows the original's expiry but not its deadlines for cancelling, so it can still show too late a time for such a replacement of a permanent booking, for at most a day after the upgrade. The test is `a_replacement_of_rules_3_is_shown_to_end_with_its_original`, and one in `privacy.rs` is expected to fail for the gateway.

**A hold of 0.1.0** was `unchanged` by any `extend`, since its record has no time and `hold_ms` was added to 0. Under rules 5 it counts from its first extension, whose record is dated, so a repeat still adds nothing. Counting from its first deadline would have needed no look-up, but could give more than `max_hold_ms` from now. The test is `a_hold_of_rules_1_has_no_time_of_booking_and_counts_from_its_first_extension`.
