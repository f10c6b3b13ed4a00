# The scripts of earlier bugs, under rules 4

A model that wrote none of the code ran the 179 cases that had shown the bugs of earlier releases, on real processes. The question was whether rules 4, the star of channels, archives or the changed commands had brought any bug back. It found none.

Eight cases no longer get past their set-up, because of two changes that the changelog names.

- Seven cancel bookings that never came, as a cheap way to make blocks or records, and expect `committed`. Such a cancel is now refused as `preempted`, [so that one in the wrong partition doesn't look done](bugs/cancel-in-wrong-partition.md). It writes the same records.
- One reads a feed's cursor as a number, to count records. The manual never promised that, and a cursor now [names its read](bugs/cursor-of-another-read.md).

Each holds with that one line of its set-up changed, and with the same load, limits and verdict. These tests guard their promises:

| Script | Promise | Test, under `crates/` |
|---|---|---|
| `gateways-stuck-after-many-lapsed-holds`, also with `--flap` | Gateways follow a merge that ends very many holds. | `consensus/tests/scenarios/long_extracts.rs` |
| `merge-never-ends-after-very-many-lapsed-holds` | Validators finish such a merge. | `a_backlog_of_lapsed_holds_ends_in_steps_before_any_command_runs` in `inventory/tests/inventory/lapsing.rs` |
| `new-gateway-shuts-out-a-validator`, `returning-validator-shuts-out-a-peer` | A process that restores a large snapshot goes on hearing its peers. | `a_peer_pays_for_a_slow_message_unless_it_brought_a_snapshot_that_was_asked_for` in `node/src/rate_limiter.rs`, and `a_wiped_validator_restores_a_snapshot_and_votes_again` in `consensus/tests/scenarios/main.rs` |
| `bad-old-record-ends-validator` | A read of a damaged old record fails, and the validator runs on. | `a_clients_read_of_a_damaged_piece_fails_and_has_it_repaired` in `inventory/tests/inventory/cold.rs` |
| `scrub-never-reaches-pieces` | The scrub finds damage in a snapshot's pieces. | `the_scrub_reaches_the_pieces_of_a_log_that_outruns_it` in `store/tests/log.rs` |
| `snapshot-list-too-large` | An empty gateway starts, however many records there are. | `consensus/tests/scenarios/long_lists.rs` |

Four more failed at least once on a machine that was busy with other work:

| Script | Failure | What followed |
|---|---|---|
| `validator-changes-run-out`, `sales-in-outage-end-in-false-sold-out` | Both stopped while the disk was stuck for about 30 s, as did two networks of 0.3.0. | Each held in its second run. |
| `removed-validator-stalls` | One booking took 6 s, at a load average above 600. | It held in five other runs, in which no booking took over 0.1 s. The cause is not proven. |
| `one-core-stops-bookings` | A partition committed nothing for 31 to 42 s, in three runs beside other scripts. | In two pairs of runs during that stall, both releases failed. In five other pairs, this release held five times and 0.3.0 four times. They answered 505 and 460 bookings. |

Neither release has much room in the last: in those five pairs the longest wait ranged from 8 to 44 s, against a limit of 30 s.

Since a revocation awaits no partner where it has no booking, the set-up of `repeated-revoke-ends-later-bookings` needs a bundle in the dark partition. With one, both of its forms hold.
