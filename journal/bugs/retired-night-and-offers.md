# A retired night barred an offer, or waived it

A model testing 0.4.0 found that a stay whose first night was retired couldn't be cut to two nights, with or without an offer, and could be cut to that night with none. Retiring erases a pool's rules, and a pool without `offer_keys` demands that there is no offer.

Under rules 5 the leg's pools that aren't retired judge the offer. If all are retired, an offered leg can be kept only whole. The test is `a_retired_night_neither_bars_nor_waives_the_offer_for_a_shorter_stay` in `inventory/tests/inventory/offering.rs`.

A retired night's own `min_nights` is still lost. Borrowing another night's minimum would refuse falsely where they differ, so the rule itself has to be kept.
