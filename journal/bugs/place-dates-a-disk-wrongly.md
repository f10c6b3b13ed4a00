# A place in the directory dated disks wrongly both ways

**Found** on real processes on 2027-01-08, by a model that tried to break [an earlier fix](given-up-approval-dates-a-disk-wrongly.md), and had written none of the code.

**How it showed.** A ledger went back to an earlier addition under rules 2, and then consented. Rebuilt machines then began a later partition again, and sold its cabin twice. In another run, a proposal that
was never completed made replaced disks count as lost in a ledger that was proposed only afterwards.

**Cause.** The chain kept only the highest place that it had approved. That was empty after the consent, and can't tell an addition from its rival.

**Fix.** Under rules 3 a base chain lists the hashes of all additions that it has approved in the epoch, and a new disk notes that list. The consent marks the list as partial if anything was ever approved, and so
does the 1,025th approval. A disk then assumes the worst for that epoch.

**Cost.** 32 bytes for each approval, until one of a later epoch. A ledger that has grown under rules 2 should change its set before the next proposal, or its replaced disks count as lost there.

**Tests.** `it_does_so_even_if_they_went_back_under_rules_2_and_have_consented_since` and `a_rival_proposal_that_was_approved_before_the_disk_began_does_not_count_against_it` in `chimera/tests/service/late_directory.rs`.
