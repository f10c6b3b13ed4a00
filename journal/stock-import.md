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

**Measured** with a release build on `small` with WAN delay, on 32 shared cores at a load average of 230 to 330. The file
had 1,000,100 rows and 190 distinct ranges. One run each.

| Step | Seconds |
|---|--:|
| Check the file | 0.8 |
| Load it | 29.6 |
| Load it again | 15.0 |
| Move 500,052 pools home | 10.6 |
| Send them back | 12.6 |

A validator of the hotel then held about 420 MiB.

**Limits.** A file in which nearly every chunk has changed takes the slow path for nearly every row; that was not timed.
A row whose units were all withdrawn is stocked again if its chunk has changed, because the ledger no longer knows them.

**The reader.** Row numbers can't come from the CSV library, which skips empty lines without counting them as records,
so the reader counts them. A bare `200` under `units` could mean a count or one unit, and is an error. Trying some fifty
re-savings of each sample file found one fault: a total or a stray line in a table of round trips became a region.
Every row must now have a column of the same name.
