# A cursor outlived the opening of its partition

**Found** by a model that tested 0.4.0. Both members were recovered, with no evidence, from before their partition had opened. It opened again, and the old cursors skipped five of its eight new bookings.

**Cause.** Cuts are kept for each side, and a side that no plan knew of begins again with none, under the same id.

**Fix, in part.** A recovery raises its ledger's epoch, so the epochs in which the sides opened tell two openings apart. A feed's cursor carries their sum, and a certificate from before the opening is refused.

**Left.** The token of such a lost write still passes, and so does its certificate until the partition has opened again. For that a side should inherit its base chain's cuts, which changes execution and extracts, and wasn't tried. Cursors of 0.4.0 are taken on trust, and those of lists and searches name no opening.

**Test.** `a_feed_takes_no_cursor_of_another_opening_of_its_partition`. Only the script that found it shows the certificate.

**Cost.** Ten more bytes of a feed's cursor for each opened partition.
