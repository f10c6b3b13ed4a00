# A solo ledger never forgot the stalls of its leaders

**Found** by a tester (a model), with `solo-ledger-never-forgets-stalls`. [The fix for slow blocks](slow-block-never-commits.md) brought it in, so no release had it.

**How it showed.** With a partner dark, two of four leaders were paused for 12 s, one at a time. After 10 s of health the next was paused, and writes stood still for 21 s.

**Cause.** The margin for common stalls ended only after a commit, and an outage has none. Reading found three more faults in it:

- Only a received heartbeat ended it, so a leader kept its own.
- Only a replica's last delay was taken off a leader's silence. If a short one followed a pause of everyone, the pause counted as the leader's stall too.
- It had no limit, so two outages of an hour could buy a third leader two hours.

**Fix.** Joint ballots and solo rounds each have a record, which counts only in views of its own kind, and ends two steady seconds after a decision of that kind. A leader's own heartbeats
end it too. All of a replica's own delays are taken off. The margin is a minute at most, and a silence that a minute wouldn't cover counts for nothing.

One record that solo blocks end too would be simpler. But when only joint blocks are slow, the ledger goes solo between any two attempts, and would forget each time.

**Cost.** A block that takes every validator over a minute doesn't commit, as in 0.2.0 none did that took over 5 s. The stalls of joint leaders that no commit has followed outlast an outage, though they fade, and apply to its merge.

**Tests.** `a_ledger_whose_partner_is_dark_forgets_the_stalls_of_its_leaders` in the scenarios, and four in `peers`. Of those, `a_leader_that_sends_other_messages_has_not_stalled` covers an
earlier fix that had none.
