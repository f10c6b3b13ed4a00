# A lost write's token passed if it had the form of 0.2.0

**Found by** a model, as a limit of the fix in `lost-writes-token-passes.md`.

**How it showed.** After a recovery, a read with such a token got `behind` until the chain was as long again, and was then answered without the write.

**Cause.** A place without zeros names no recoveries, and wasn't checked. A gateway of 0.2.0 makes those, and a client of 0.2.0 drops the zeros when it hands a token on, takes one in, or forgets a false claim.

**Fix.** Such a place counts as older than every recovery, so it is refused at or above a cut. The present client drops it once it has reported the loss.
That client also turned certificates into such a token when a read had too many. It now keeps the highest certificate of each epoch instead.

**No exact fix is possible.** A client of 0.2.0 writes the very same text for a lost block and for the later block of that height. A replica must pass both or refuse both, and only refusing never gives a wrong answer.

**Cost.** On a chain that has lost blocks, such a client's `local` reads get `cursor_pruned` while its highest token is one that it has rewritten, even if that write stands. It has to be upgraded. Its writes and `latest` reads
are not affected, nor is any chain without such a recovery. The error now says that a block *may* be lost. Nothing that is stored changes.

**Tests.** `a_read_after_a_lost_write_is_refused_however_long_the_chain_grows` in `chimera/tests/service/recovery/tokens.rs`, `only_places_from_before_a_recovery_and_beyond_its_last_kept_block_are_lost` in `inventory/tests/inventory/rewinding.rs`,
and `a_client_reports_the_loss_of_an_old_releases_token_once` and the next in `client/tests/client/tokens.rs`.
