# A gateway's restart stalled validators

**Found** by a model that tested 0.2.0 on real processes and had written none of it (`gateway-restart-stalls-validators`).

**How it showed.** With 4,000 accounts, a gateway that caught up held other marketplaces' bookings for 5 to 12 s.

**Cause.** An old block keeps no parts. To find one account's siblings in its tree, a validator worked out every account's part again, for 256 blocks in one turn. It also asked of every account whether the gateway spoke for it.
Each part searched all of the block's standings and batches, which was quadratic after a merge and in every snapshot.

**Fix.** A block keeps the nodes six levels above its leaves, so an extract needs only the 64 parts around each that it shows. Standings and batches are looked up. Extracts have the same bytes as before.

Shorter answers alone would not have done. Making an extract again cost as much as executing its block, and a gateway gets a quarter of the thread, so it might never have caught up.

**Cost.** 32 bytes for every 64 accounts in each block since the last snapshot.

**Test.** `an_old_extract_is_made_again_without_the_parts_of_all_accounts` in `crates/inventory/tests/inventory/stalls.rs`.
