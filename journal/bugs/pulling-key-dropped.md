# A pending booking's repeat was overloaded

- **Found by** a tester (a model), with `pending-pull-is-overloaded`.
- **Cause.** A task that was given up dropped its key.
- **Fix.** The key is kept, as in the batcher. `Write::fail` still drops one.
- **Test.** `the_repeat_of_a_booking_whose_pulls_were_given_up_is_not_turned_away`.
- **Cost.** Up to 131,072 more keys in a partition.
