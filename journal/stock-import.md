# Making an import fast and safe to repeat

**Problem.** An operator loads up to a million pools from a file, may be interrupted, and will run the command again,
often after editing the file. A `stock` operation is refused whole if the ledger has any of its units, and a repeated
key gives its first result.

**Options.**

| Option | For | Against |
|---|---|---|
| One operation for each row, keyed by the row's digest | Any edit leaves the other rows' keys alone | A million operations, certificates and stored keys. Operators' keys are never pruned. Not built. |
| Fixed chunks of rows, keyed by their digest | Few operations | One new row shifts every later chunk, and all of them are refused. Not built. |
| Chunks that end where a pool's digest starts with a zero byte | Few operations, and a new row disturbs only its neighbours | A disturbed chunk needs a slow path. |

**Choice.** The third. Rows with the same ledger, units and partition form chunks of at most 256 pools. When a chunk is
refused as already stocked, each of its rows is looked up in its partition, stocked alone if it isn't there, and on a
second refusal looked up in the ledger's other partitions, since it may have been moved.

**The window.** The first test file had 190 distinct ranges in a million rows, so its chunks were full, and 128 operations in
flight loaded it in 30 s. That was a file tuned to the design. When each night has its own allotment, a chunk holds a handful
of pools, and 128 of those leave the network idle for a round trip at a time. The window now counts pools: 32,768, a little
under what a gateway admits. A larger window of operations would have overloaded the gateway with full chunks.

| Untuned rows, `small` with WAN delay, a shared machine | 128 operations | 32,768 pools |
|---|--:|--:|
| Import 20,000, taking turns | 11.7, 11.9, 11.6 s | 0.66, 0.64, 0.66 s |
| Import 120,000, once | 65.7 s | 2.8 s |
| Send half of those back after bringing them home, once | 30.8 s | 1.5 s |

A million such rows take 18 s on a quiet machine, and took 24 s on a shared one.

**Limits.** A file in which nearly every chunk has changed takes the slow path for nearly every row; that was not timed.
A row whose units were all withdrawn is stocked again if its chunk has changed, because the ledger no longer knows them.
In an unchanged chunk it used to be called "already there", on the word of the repeated key. Repeated chunks are now read back.
That has a price: repeating an import of a million rows took 25 s on a busy machine, where it had taken 6 on a quiet one. A search's counts would be
far cheaper to read, but can't tell withdrawn units from others that took their place.
Stocking such a row again in silence would undo a withdrawal at every nightly import, so it is an error unless `--restock` is given.

**The reader.** Row numbers can't come from the CSV library, which skips empty lines without counting them as records,
so the reader counts them. A bare `200` under `units` could mean a count or one unit, and is an error. Trying some fifty
re-savings of each sample file found one fault: a total or a stray line in a table of round trips became a region.
Every row must now have a column of the same name.

The CSV library accepts any text: an open quote swallowed all later rows, and a space before a quote made the marks part of the name.
It has no strict mode, so each row's own text is checked after it is read. Two stray marks in different rows make valid CSV, which is
refused when the cell has a line break and a whole row's worth of separators. A range from 01-12 to a year is refused as a likely date;
`1-2000` is not, since spreadsheets pad the month.
