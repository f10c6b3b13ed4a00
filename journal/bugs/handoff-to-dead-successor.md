# A handoff could go to a validator that was down

**Found** by a model that read the code, and shown by tests.

**How it showed.** The term after a handoff failed, so bookings waited for a second change of leader.

**Cause.** There were three ways.

- A leader that had to stop in its first ten seconds named the next validator, even if it knew that one to be down.
- A leader judged presence by overdue votes. Nobody owes one in an idle partition, and a standby owes none either, so a validator that hung still seemed fit.
- Validators that cut a handoff short, [for fairness](leaders-keep-the-lead.md) or because the leader was new, didn't ask whether the substitute was up.

**Fix.** Whoever chooses the successor must have heard from it. The leader probes a quiet one first, and goes on proposing meanwhile. A validator that overrules the leader probes the substitute, and votes past those that it suspects.
It finishes that even if the leader has given the handoff up, since a probe on a new connection across regions can outlast the leader's wait. Only timeout votes are affected, which bind nobody, and no message has changed.

To have every validator probe every successor was weighed too. That would add up to three round trips to each ordinary handoff.

**Still so.** A successor that fails just after it was heard costs a term, as any leader's failure does.

**Cost.** A leader that stops may take one round trip and a heartbeat longer. An idle one hands off to a better placed validator one heartbeat later. A handoff that is cut short waits for its probe.

**Tests.** `a_handoff_passes_over_a_successor_that_has_crashed_or_hangs` in `consensus/tests/scenarios/pacemaker.rs`, and `a_handoff_that_is_cut_short_for_fairness_stops_only_at_a_validator_that_is_up` in `consensus/src/pacemaker/tests.rs`.
