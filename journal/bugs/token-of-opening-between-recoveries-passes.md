# A lost write's token passed if its partition had opened between two recoveries from one backup

**Found by** a model, as a limit of [an earlier fix](token-of-lost-opening-passes.md).

**Cause.** Tokens told a side's openings apart by their epochs, and both recoveries had begun the same one.

**Fix.** Under rules 5 a side also records the time of its first block, which goes into its tokens, and the earliest of any block, before which no certificate passes. A late plan uses the same record.

**What stays.** The first version of the test stalled, since the validators still had their last votes. Those are of the lost opening in the same epoch, so they abstain in the new one. That is safe, and [an attempt to mend it](opening-between-recoveries-stalls.md) failed.
`a_partition_opens_again_although_the_last_votes_have_its_opening_between_two_recoveries` shows it, and is expected to fail.

**Cost.** A side that opens after a change of validators keeps 16 more bytes.

**Test.** `a_bundle_of_an_opening_between_two_recoveries_from_one_backup_is_known_to_be_lost` in `chimera/tests/service/recovery/sides.rs`.
