# The scripts of earlier bugs, before 0.5.0

## The problem

Each fix had rerun its own script, but the scripts had not run together since 0.4.0.

## The run

A model that wrote none of the fixes ran all 373 cases on e8b75ed9, up to ten at a time, at load averages from 50 to 280 on 32 cores. 363 held at once. The other ten:

| Script | Why it didn't hold | What followed |
|---|---|---|
| `shared-rush-gets-no-answers`, `outsider-lists-partners`, `gateway-sees-where-rival-books` | They are known issues. | Nothing |
| `stop-agrees-without-charter` | [A regression](bugs/stop-never-agrees-for-configured-ledger.md). The command also needs the charter of each ledger in the validator's config now. | The port waits for a calm with the charter, and then asks without it as before. It holds since the fix. |
| `abandoned-proposal-bars-combination` | The upgrade's steps now include `directory abandon`. | The port runs it, and holds. |
| `partial-copy-passes-for-witness --old` | A booking no longer opens a side while the partner is silent. | A stocking opens it in the port, which holds. |
| `second-account-stalls-first` | The machine was too busy for its set-up. | It held at a load of 80. |
| `snapshot-list-too-large`, `returning-validator-shuts-out-a-peer`, `narrow-link-refetches-pieces` | All three were running when the machine's disk filled up. The first two lost their validators, and the third had copied 11 of 47 MB. Their logs weren't kept, so that cause is only likely. | The first two held when run again, and the third three times. |

`dark-stranger-keeps-booking-pending` was ported too. Its booking now gets the room, so the port demands that, and that the next is refused. The ports are in `known-issues/fixed`. Another model compared them and the judges below with their originals. It noted that the port of `abandoned-proposal-bars-combination` no longer checks a network that omits the new step, and that any `reason` excuses an early `pending`.

`stop-overlooks-others-partitions` holds because the command no longer agrees at a marketplace's gateway, so it never gets to replace a disk.

122 of the cases, mostly of recoveries, pulls and commands, held again on 9fbe768f.

## The record

| Judge | Before | Now | What it showed |
|---|---|---|---|
| An early `pending` | It was only counted. | It fails a run, in all three loads. | A repeat for which a gateway had no room was `pending` at once, with no reason. That is fixed. |
| `check` | It was asked up to 30 times. | Its first answer is judged. | The repeats had hidden true answers of `insufficient_overlap`. Those, and such refusals of bookings, now pass only while a ledger requires overlap. |
| Tokens of the last kept blocks | `recoveries` demanded that they are refused. | They may pass. Refusals are counted, and fail with `--strict`. | Seed 7 had eight, so it is a known issue. |
| `--strict` of `run` | It did nothing. | It is gone. | |

`record/many` is the testers' record of many ledgers, with all its checks and planted lies. One check changed: a move toward a partner that has been left may be `invalid`, while that leaving is in force.
