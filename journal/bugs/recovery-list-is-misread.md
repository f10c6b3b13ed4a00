# A recovery's lists were misread

**Found by** a model that tested the operator's tools on 2027-01-08, and had written none of the code.

**How it showed.** The row `10-1999` was refused as a date. The row of a pool `"Room "` was loaded into `"Room"`, whose unit was then sold twice. And `reopen --list` reopened some pools although it refused another as unknown.

**Cause.** The lists were written without regard to how lenient the reader is. The last command sent several operations without checking the names first.

**Fix.** The writer is beside the reader now. It splits such a range, and writes such a name as JSON, which a column `pool_encoding` marks. Keeping the spaces of quoted cells would have changed what existing files mean.
`close --list` and `reopen --list` check all names first.

**Cost.** None.

**Tests.** `a_written_inventory_is_read_as_it_was` in `chimera/tests/tables.rs`, and `a_selection_is_carried_out_whole_and_no_further` in `chimera/tests/completion.rs`.
