# A hold outlasted the offer for a kept part

A model testing 0.4.0 extended to a day a hold whose offer, for keeping part of a leg, was signed for three seconds. An extension skipped every kept leg.

Under rules 5 it skips an offered leg only if the original has the same units on the same terms, which needs no new record. The history checker now demands that refusal too. The test is `a_hold_that_keeps_a_leg_is_extended_unless_it_took_a_new_offer` in `inventory/tests/inventory/offering.rs`.
