# A cap that was used up in a solo partition left bookings pending (partly open)

**Found by** the models that made the two earlier fixes, by reading.

**How it showed.** An account can't pull in a partition whose partner has removed it, nor in any after about 30,000 solo blocks. While that partition was solo, a booking that passed its cap only with the units there stayed `pending` and tried no other option.

**Cause.** A solo block answered a recall without a count, since a merge may void some of what it sees.

**Fix.** Under rules 3 it counts the units that no unsettled block has taken and whose holds aren't overdue. The count names the settled height. A gateway believes it only if it had seen that height committed when its round began,
so all those units were held at that moment, however stale the gateway is. At first a booking kept the height of its first round, and so never believed a count if that was too low. It now takes a higher one.

**What is left.** The booking still waits for the merge in two cases. One is a snapshot on a block that is in doubt: a replica restored there doesn't know what that block took, so no replica may count. The other is
[a partition that has asked for quiet](recalls-use-up-solo-quota.md), from about 37,000 solo blocks on.

**Cost.** A count and its acknowledgement for each recall in an outage, and 8 bytes for each count.

**Tests.** `units_in_a_partition_that_has_removed_the_account_count_while_that_partner_is_dark` in `gateway/tests/api/capped_pulls.rs`, and `a_solo_partition_counts_only_the_units_that_no_merge_can_void` in `inventory/tests/inventory/capping.rs`.
`a_solo_partition_counts_however_long_the_outage_is` in `room.rs` there is expected to fail. With a build that ends pulls after one solo block, a real gateway had its refusal after 12 s.
