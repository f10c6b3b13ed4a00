# The status omitted a partition amid changes of validators

**Found by** a model that tested the real programs.

**How it showed.** With one validator hung and a change of validators every 0.6 s, four of six statuses took 3 s, lacked `hotel+rail` and said `ready: false`. Bundles there took at most 0.11 s meanwhile.

**Cause.** A roll call waits 1 s for a silent validator, and 1.5 s for one that reaches no leader. Each change of a set replaced the unfinished call, and the new one waited from the start, so none finished.

**Fix.** A call that replaces an unfinished one asks everybody again, but takes over how long each absence has been waited for. Newcomers, and those who had answered, get the whole time.
A finished call is reported in the same turn, so that no change can outdate it first. Sending a late report without its roll was rejected: a validator would have counted as reachable on the word of the other partitions alone.

**Cost.** None. Nothing stored or sent between processes changes.

**Test.** `every_partition_reports_while_a_validator_is_silent_and_the_set_keeps_changing` in `crates/gateway/tests/api/validators.rs`.
