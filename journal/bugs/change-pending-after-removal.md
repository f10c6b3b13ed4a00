# The repeat of a decided change stayed pending after the account's removal

**Found by** a tester (a model).

**Cause.** A change's answer had two certificates, and a partition gives none to an account that it has removed. An error would have passed for a change that had failed, so the gateway said `pending`, for ever.

**Fix.** The repeat gets the decision alone. If that is committed, the old partition is in `passed_over`. Verifiers accept a change without `replaced` only if it names just that partition. So a false gateway can withhold the finish, as it always could with `pending`, but not in silence.

**Test.** `the_repeat_of_a_change_has_its_decision_once_the_old_partition_has_removed_the_account` in `gateway/tests/api/changes.rs`.

## A supplier that goes dark amid a change

The same tester saw a trip stay `pending` for as long as the new partition was dark, which can be the intent's hour. That follows from the design. Once any gateway may have sent the decision, a dark partition may have committed it. To drop the intent could then leave the traveler with both legs, and to finish it with neither. A shorter limit on the decision wouldn't help, since it says nothing of a block that came before it. The trip can be cancelled meanwhile, and no change begins unless the new partition has just answered.
