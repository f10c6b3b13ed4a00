# Healthy processes said that they weren't ready

**Found by** a model testing 0.4.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A validator that had left a ledger was `stalled` after that ledger's next change. | It learned the handover, and so lacked blocks that nobody would send it. | A replica that has left doesn't lag. | `a_validator_that_has_left_a_ledger_is_not_stalled_by_its_next_change` |
| After 40 more changes and a restart, it never got ready. | Whether it had served was worked out from the sets in memory. | The data directory's mark counts too, if the log has forgotten sets. | `a_validator_that_left_a_ledger_many_sets_ago_gets_ready_again` |
| An operator's gateway that started beside a dark partner never got ready. | It took "dark" from "solo", and an idle partition doesn't go solo. | While it waits for a partner, it calls the roll there every 10 s. | `an_operators_gateway_gets_ready_while_an_idle_partitions_partner_is_dark` |

The fixes change no format or protocol.
