# A later option went before an earlier one that needed a pull

- **Found by** a model that compared the manual's pages. The guarantees promise the first available option.
- **First cause.** A gateway sent any booking that fitted in place, and its plan preferred options that need no pull. Since 0.5.0 a booking is sent at once only if it needs nothing after its first option with a shared pool.
- **What that left.** The gateway went by what its mirrors showed as pullable. So with no fault a booking got a later option if the earlier one's units needed a recall, were on their way, or were taken by another booking between the look and the block. It also did after four rounds, and after an option that a cap barred.
- **Fix.** There are two halves.
  - To pass over a shared option is to refuse the booking that has only the earlier options. So the gateway bars the later ones, and runs the very code of a refusal, with its fresh reads, surveys, waits and recalls (`pulls/order.rs`).
  - From rules 6 on, the advice says how many options of each leg are ruled out. A block puts off a booking that would pass over any other whose units may be elsewhere.
- **Weighed and not built.** The block could bar the later options, in place of checking its choice afterwards. But then a rule that comes into force meanwhile would refuse a booking that a later option serves.
- **Limit.** A booking insists on the order for 3 s, which is how long a round waits for any source. That replaces the limit of four rounds. Without a limit, a silent source or a spent budget would stop bookings that have a free option in place. A gateway that doesn't follow the base chain, or hasn't yet heard that a pool is shared, doesn't insist.
- **Cost.** A booking whose first option is shared and sold out, or unknown in its partition, takes a round trip for fresh reads. Beside a holder that its gateway doesn't follow it waits for an inquiry, of which one leaves every 250 ms.
- **Tests.** `the_first_option_is_taken_even_if_its_units_need_a_recall`, `a_block_passes_over_a_shared_option_only_once_its_gateway_has_ruled_that_out`, and `gateway/tests/api/options.rs`.
