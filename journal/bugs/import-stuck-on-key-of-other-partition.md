# An import could never load a row that it had first sent just after an addition was installed

**Found** by a model, since a test failed in 7 of 18 runs on a loaded machine.

**How it showed.** `stock import` failed with `key_reused`, however often it was repeated.

**Cause.** The gateway had yet to read the addition, and took the partition's name for one that opens by itself. The ledger refused that, under the key that the import derives from the row. Later gateways compiled the same row to another operation.

**Fix.** Under rules 5 a ledger that has approved the addition puts such a write off, so its key stays unused. For keys that are used up already, the import treats `key_reused` like any earlier refusal, and sends the row under a new key. The ledger refuses units that it has already.

**Tests.** `a_gateway_that_has_yet_to_learn_of_an_addition_uses_up_no_key`. The import's part has no test of its own. `a_ledger_can_return_to_an_addition_that_was_installed_after_it_had_given_it_up` meets the race in many runs.
