# A first booking overtook a suspension, and opened the partner's side

**How it showed.** The bus's validator was paused while its operator suspended the account, and the account then booked air and bus for the first time. The booking got `unauthorized`, but air's side was open for good.

**Cause.** A gateway with a member's operator key went by its own copy of that ledger, and so pulled from air while the bus was silent. Any other asked each member's validators for consent, but outside any block, so a resumed validator could say yes before it had ordered the suspension that was waiting beside the question. That answer also knew nothing of suspensions or of the limit of partitions, and a third of the weight could give it from a stale state.

**Fix.** The question is a pull that changes nothing, `Ask::Consent`. Every gateway asks it. The leader orders it, and the block answers with the very check that the opening will make. A yes counts as soon as its block is executed, and a no once that is decided.

That alone still failed. A leader takes its parties in turn, and not in order of arrival, so the resumed one answered the question before it ran the suspension. The other member's yes was also as old as the pause. So if the answers take over half a second, all members are asked once more.

| Design | Why not |
|---|---|
| A validator withholds its word while it has an operator's batch. | Only the leader has that batch, and a long import would hold every answer back. |
| The answer is a permit, which a later suspension can't void. | That only renames the harm. Both sides would open, for an account that is suspended or a partner that was left, and the booking would be refused in place of getting an error. |
| Only gateways without the operator's key ask. | That was built first, to save the round trip. The script's gateway has every key, and still opened air. |
| The members open one after another. | The last can still say no. |

**Cost.** A block on each member's base chain, which concurrent first bookings share. A gateway with the operators' keys takes a round trip more. Any other no longer waits up to 250 ms for the next round of questions, nor for its account's declaration unless a member has a charter.

**Still open.** An operator's write that reaches its ledger in the round trip between that answer and the pull. Only a way to close a side could make that harmless.

**Tests.** `a_first_booking_opens_nothing_if_a_suspension_was_sent_before_it_and_is_decided_after`, and `a_base_chain_says_whether_it_would_open_a_side_and_opens_none`.
