# A lost write's token passed after a second recovery from one backup

**Found by** a model, as a limit of the fix in `lost-writes-token-passes.md`.

**How it showed.** A ledger was recovered, took a booking, and was recovered from the same backup again. A read with that booking's token or certificate was then answered without it.

**Cause.** A token had only the count of recoveries, and a certificate only its epoch. Both chains had the same.

**Fix.** A place also has one byte of its recoveries' plans, as zeros before the partition. A replica refuses a place if no beginnings of its ledgers' lists of recoveries have that count and byte.
It judges only if it has that many up to the place or its own committed block, since before a merge two replicas may each know of another ledger's recovery. A client that is told of a loss drops the other version with the same count too.
A certificate is refused if its block is above the start of the present era, and yet older.

**Why only a byte.** A client of 0.2.0 takes a committed booking for a forgery unless its token parses to exactly the certificate's place. Its parser leaves free only the zeros and a plus sign before each number,
and an account's place has two numbers. So n more characters give about 2n² spellings, and a digest of 64 bits would take billions. A full digest has to wait until those clients are gone.

**What stays.** Each has a test in `inventory/tests/inventory/rewinding.rs` that is expected to fail.

| Case | Why | Test |
|---|---|---|
| One pair of plans in 256 has the same byte. | See above. | `a_place_of_a_lost_recovery_is_refused_although_the_plans_begin_with_the_same_byte` |
| The lost chain had more recoveries than the present one. | A replica that is cut off on a lost chain sees just the same in a good token. Its refusal would make the client drop a write that stands, and waiting would let one false token stop its reads for good. | `a_place_from_after_more_lost_recoveries_than_are_kept_is_refused` |
| A certificate is from before the present era's first height. | No replica keeps the times or hashes of older blocks. A gateway's snapshot lacks even that of a shared partition's era, and a transfer's destination has no time of its source. | `a_certificate_of_a_lost_recovery_is_refused_in_later_eras_too` |

**Cost.** Each place of a chain that has lost blocks is up to 255 characters longer. Nothing that is stored changes.

**Tests.** `a_read_after_a_write_between_two_recoveries_from_one_backup_is_refused` in `chimera/tests/service/recovery/tokens.rs`, `a_client_reports_once_that_a_recovery_was_itself_lost` in `client/tests/client/tokens.rs`, and
`a_place_from_after_a_recovery_that_was_itself_lost_is_refused` with the two after it in `inventory/tests/inventory/rewinding.rs`.
