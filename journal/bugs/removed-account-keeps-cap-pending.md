# A removed account's booking beyond its cap stayed pending

- **Found by** a tester (a model), and shown by `removed-account-keeps-cap-pending`.
- **Cause.** An opened partition that had removed the account told its count to the base chain, but nobody asked for it. Only listed partitions could be suspected of being closed, and validators named only those. `check` waited for that partition for the same reason.
- **Fix.** A round of quota suspects the opened partitions that turn the gateway away, and validators confirm those that the account has used. `check` treats them like listed ones.
- **Not chosen.** Asking for the count of any opened holder that the gateway can't reach. One that has only gone solo could then count bookings that are younger than the round, and cause a false refusal.
- **Test.** `units_in_an_opened_partition_count_against_the_cap_of_an_account_that_its_partner_has_removed`.
- **Cost.** As with a listed partition, `check` can't see those units, and may call an option available that is then refused.
