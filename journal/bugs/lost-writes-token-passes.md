# A read with a lost write's token passed without that write

**Found by** a model, by reading.

**How it showed.** After a recovery, a read with the token or certificate of a lost write got `behind` until the chain was as long again. Then it was answered without the write.

**Cause.** A token named only a height, and the recovered chain uses the lost heights again.

**Fix.** The record of a recovery that feeds already had now holds its height, its epoch and its channels' counts. Each place of a token says how many such records its chain had. A place at or above
a later recovery's block gets `cursor_pruned`, and so does a certificate whose epoch ended below its block, or whose transfer neither end has kept. The error has a token for all that was kept.
A client keeps the places of each version of a chain apart, so that a later write hides no lost one. It returns the error once, and goes on from that token.

| Design that was weighed | Why not |
|---|---|
| Let the recovery's block skip all heights that may have been used. | `finish`, the voter's window and the check for a dropped fork all compare heights with that block's. |
| Add a field to the token, with the plans' digest as in a cursor. | The verifier of 0.2.0 refuses a write whose token has anything more. It does read leading zeros, so those hold the count. |
| Take a token without zeros for one from before all recoveries. | A client of 0.2.0 drops the zeros when it hands a token on, and would be told of losses that never were. |
| A new error code. | A client of 0.2.0 can't parse it. |

**What stays.** A chain on rules 2 has no record of its recoveries. For tokens without zeros, see `old-releases-token-passes.md`. A count doesn't tell two recoveries from one backup apart, and neither does an epoch:
see `token-passes-after-second-recovery.md`.
A replica that has yet to hear of the recovery compares only heights. Waiting for a higher count would let one gateway's false token stop a client's reads for good, since no certificate proves it.

**Cost.** One character for each place, and one more for each recovery. Snapshots and extracts of a recovered chain under rules 3 have a longer record.

**Tests.** `a_read_after_a_lost_write_is_refused_however_long_the_chain_grows` in `chimera/tests/service/recovery/tokens.rs`, the last two in `client/tests/client/tokens.rs`, and
`only_places_from_before_a_recovery_and_beyond_its_last_kept_block_are_lost` in `inventory/tests/inventory/rewinding.rs`.
