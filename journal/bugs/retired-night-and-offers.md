# A retired night barred an offer, or waived it

A model testing 0.4.0 found that a stay whose first night was retired couldn't be cut to two nights, with or without an offer, and could be cut to that night with none. Retiring erases a pool's rules, and a pool without `offer_keys` demands that there is no offer.

Under rules 5 the leg's pools that aren't retired judge the offer. The test is `a_retired_night_neither_bars_nor_waives_the_offer_for_a_shorter_stay` in `inventory/tests/inventory/offering.rs`.

That left two gaps. Keeping only retired nights evaded their `min_nights` and `min_pools`, and an offered leg whose pools were all retired could be kept only whole. Borrowing another night's minimum would refuse falsely where they differ, so a side now keeps those three rules of a retired pool until it is pruned. They lie apart from the policies, where reads, refusals of new sales and the channels would all have seen them. The last keys judge an offer only if the leg has no other pool, since they can't be withdrawn any more. The test is `a_retired_night_keeps_its_minimum_stay` in `keeping.rs`.

It costs about 256 bytes for each retired pool that had such a rule. A pool that was retired before the upgrade has lost its rules for good, which `so_does_one_that_an_earlier_release_has_retired` shows as an expected failure.
