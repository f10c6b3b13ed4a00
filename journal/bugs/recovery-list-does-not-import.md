# The plan's list could not be imported

**Found by** a model that tested backups and recovery on 2027-01-07, and had written none of the code.

**How it showed.** `stock import` refused the list as soon as a free unit lay between two booked ones.

**Cause.** The list wrote a lone unit as a bare number, which the import refuses because it could be a count.

**Fix.** Each row has one range, with both ends. The manual's step now has `--restock`.

**Cost.** The list has more rows.

**Test.** `the_plans_list_can_be_imported_with_a_lone_unit` in `chimera/tests/service/recovery/mishaps.rs`.
