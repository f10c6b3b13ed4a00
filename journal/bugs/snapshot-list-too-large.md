# A snapshot's list outgrew a frame, and then a record

**Found by** a tester (a model), with `snapshot-list-too-large`. The `assert!` was found by reading.

**How it showed.** Validators logged `a message is too large to send`, and a wiped gateway never started. At 25,000 bookings a second that takes 3 to 7 hours,
and a day for a validator. After two days the list is too long for a record of the log, and every replica stops.

**Cause.** An offer had the hash of every piece, and for a gateway a guide with 80 bytes for each chunk and party. It was one message, and the list was one record.

| Option | Against |
|---|---|
| Larger frames or chunks | The same limit, later. |
| Sign the root of a tree over the list | It changes what validators sign, so it would wait for rules 3. The guide needs a tree too, and so a new format. |
| Slices from one peer, as for long extracts | Another timer, and one slice for each round trip. |
| Send the hashes of the offer's parts, and fetch those like pieces | Until all have come, they are on one peer's word. |

**Fix.** The last, under any rules (`sync/outlines.rs`, `storage/listing.rs`). An offer that fits 7 MiB goes as before, so 0.2.0 loses next to nothing that it could take.
The quorum and the block are checked before any part is fetched, parts stay off the disk, and beyond 28 MiB a third of a set must have announced about as much.
The log has a long list in several records. The last has its hash, so a list that lacks a part counts as lost, as a damaged record did.

Reading for this showed a second cost that grows: each time a newer snapshot replaced a download, all pieces so far were read from the disk again. A large state outlasts
many snapshots, so that reading would have come to take longer than a snapshot is on offer. Now each piece is read once.
And a validator went through all lists and parties for each piece that a gateway asked for, which is quadratic in the state. It now sorts them by hash once.

**Cost.** A validator keeps up to eight long offers for 10 s each, each about a ten-thousandth of the state. A false outline delays a download until it stalls, usually 4 s.

**Not changed.** A refusal as `unknown_pool` still keeps its chunk, since its key must give the same answer for ever. That now costs only the room that `docs/years.md` lists.

**Tests.** `consensus/tests/scenarios/long_lists.rs`, and the simulator's seeds with small limits, where a list may have 512 bytes.
