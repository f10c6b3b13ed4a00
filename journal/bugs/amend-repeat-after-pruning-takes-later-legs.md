# After a pruning, a repeated `amend` moved later guests

- **Found by** a tester (a model).
- **Cause.** The command dates its first run by a refused amendment of no booking. An operator's key that named no booking went after a week. By hand, such a repeat would also have acted on a booking that was made since under that name.
- **Fix.** Under rules 5 a key that was refused as `unknown_booking` stays for 366 days, as an account's early cancel does.
- **What was not chosen.** A revocation of no pool would stay for good, but a token may be limited to amending. The closure's key has the time too, but only a move closes units. Keeping the key for good would pin a chunk of records for every run.
- **Test.** `the_refusal_for_an_unknown_booking_outlasts_pruning_for_a_year` in `inventory/tests/inventory/amending_legs.rs`.
- **Cost.** Each run keeps one record and its chunk for a year. A repeat after that counts as a first run.
