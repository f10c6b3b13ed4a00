# A removed gateway kept the solo alert firing

**Found by** a tester, which is a model, with `removed-gateway-keeps-solo-alert`.

**How it showed.** A gateway whose account was removed in an outage kept `ChimeraPartitionSolo` firing after the merge.

**Cause.** Validators send such a gateway nothing more, and it went on reporting the last mode that it had seen.

**Fix.** The metrics and the status's warnings call no partition solo that refuses the gateway's key. That is a trouble of its own, and the other processes still report the outage.

**Test.** `a_gateway_that_would_not_hear_of_the_merge_calls_no_partition_solo`.

**Cost.** None. The partition's `mode` in that gateway's status is still the last that it saw, as its heights are.
