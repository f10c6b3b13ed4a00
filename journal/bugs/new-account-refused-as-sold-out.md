# A new account's first booking was refused as sold out

**Found** on real processes, by a model that booked just after the last `admit_account` was answered.

**How it showed.** A booking of a shared pool got a final `sold_out`, with 1,000 free units in a partition whose ledgers had all admitted the account.

**Cause.** An admission reaches a shared partition sealed, and is revealed a block or two later. Until then validators told the account's gateway that the partition was closed to it, so its units didn't count.

**Fix.** A validator knows the account's keys from its base chain, and so recognizes the seals. It calls the partition closed only if no key is admitted on every side, sealed or not. The booking then waits, and pulls.
`admit_account` can't wait for the reveal instead, since that needs the partner's quorum.

**Cost.** If a partner goes dark before it has revealed the account, or forgets the account in a recovery, a booking that lacks units elsewhere stays `pending` until the partner has revealed it.

**Test.** `a_partition_is_not_closed_to_an_account_that_every_ledger_has_admitted_and_none_has_revealed` in `crates/inventory/tests/inventory/disclosing.rs`.
