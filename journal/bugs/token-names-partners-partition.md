# An operator's commands failed once it had a chartered partner

**Found** on real processes, by a model that tested them.

**How it showed.** After `partners allow` and a first bundle, the operator's `close` exited with 4 and its `feed` with 1.

**Cause.** The answers' tokens named the partner's partition, and a client accepted only partitions whose ledgers it knew. No fetch can teach it a charter.

**Fix.** An answer's token may name such a partition. A write's certificate still has to list it as a destination. The client keeps the place, so its later reads don't go back.

**Cost.** None. A command that names the partner itself still needs the charter.

**Test.** `an_answer_may_name_the_partition_of_a_partner_whose_charter_the_client_lacks` in `client/tests/client/tokens.rs` covers reads. `an_operator_closes_units_beside_a_partner_whose_charter_its_command_lacks` covers writes.
