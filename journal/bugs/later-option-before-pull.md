# A later option went before an earlier one that needed a pull (partly mended)

- **Found by** a model that compared the manual's pages. The guarantees promise the first available option.
- **Cause.** A gateway sent any booking that fitted in place, and its plan preferred options that need no pull.
- **Fix.** A booking is sent at once only if it needs nothing after its first option with a shared pool. Otherwise the gateway looks at the holders, and pulls the first option that it finds available.
- **Still open.** A later option is taken if the earlier one's source is silent, its units need a recall, four rounds have failed to pull it, or another booking takes it between the look and the block.
  - Waiting in the first case would let a dark ledger stop bookings that have a free option in place.
  - The last needs a block to put such a booking off, and so a new field of advice that says which options its gateway has ruled out. That was not built.
- **Tests.** `the_first_option_is_taken_wherever_its_units_lie`, `an_earlier_option_beyond_a_cap_is_not_pulled` and `an_earlier_option_is_pulled_although_a_later_one_is_in_place`.
  `the_first_option_is_taken_even_if_its_units_need_a_recall` is expected to fail.
- **Cost.** Such a booking waits for a pull where it once didn't. One whose first option is sold out, or unknown in its partition, visits the holders' threads first, with no round trip. It then queues for room like any new booking.
