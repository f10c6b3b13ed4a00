# A first booking that plans beyond `max_units` (no bug found)

- **Suspected by** a model, from reading `asks_beyond_limit`: such a booking might stay `pending`.
- **Result.** It only opens its partition, and the next round knows the limit. `a_first_booking_that_plans_beyond_the_accounts_limit_reaches_its_outcome` shows a refusal and a smaller option, with units on the base chain and in a sibling. It passed with no change.
