# Releasing 0.6.0

Testers were models. All of this ran on one shared machine of 32 cores, mostly at a load of 100 to 250, so it says nothing about waits.

## Upgrades

The fixtures' networks are small, and `record/run` could begin only on 0.3.0. So [`record/upgrade`](../record/README.md#upgrades) is new. It stops a loaded network of any release while partitions are solo, follows the changelog's steps, checks everything that the old release had answered, and then goes back to the copies.

The old programs were built from 207feaa, 9b82b72, 48ebcae1, 2e19c514 and 970b2166. Only the last was fully optimized. No run below broke a promise, and none was repeated.

| From | To | Flags | Partitions, and how many were solo | Writes with an answer, and without | Open holds | Cursors | Certificates |
|---|---|---|--:|--:|--:|--:|--:|
| 0.1.0 | 7ff1fc9e | | 7, 3 | 3,478, 90 | 320 | 38 | 7,046 |
| 0.2.0 | 7ff1fc9e | | 7, 3 | 2,474, 748 | 486 | 41 | 5,696 |
| 0.3.0 | 7ff1fc9e | | 7, 3 | 2,361, 415 | 345 | 41 | 5,137 |
| 0.4.0 | 7ff1fc9e | `--partitions 40` | 50, 29 | 2,323, 579 | 363 | 422 | 5,225 |
| 0.5.0 | 7ff1fc9e | | 7, 3 | 2,824, 736 | 522 | 49 | 6,384 |
| 0.5.0 | 7ff1fc9e | `--partitions 300` | 310, 172 | 4,058, 675 | 443 | 2,716 | 8,791 |
| 0.5.0 | 7ff1fc9e | `--partitions 60 --laggard --kill --seed 2` | 70, 48 | 2,764, 190 | 279 | 616 | 5,734 |
| 0.5.0 | 8d17e361 | `--partitions 300 --seed 3` | 310, 190 | 4,133, 675 | 472 | 2,746 | 8,941 |
| 0.3.0 | 8d17e361 | `--laggard --seed 3` | 7, 3 | 2,342, 353 | 343 | 41 | 5,040 |
| 0.1.0 | 8d17e361 | `--kill --seed 3` | 7, 3 | 3,324, 96 | 297 | 38 | 6,744 |

With `--lies`, each of six checks noticed its lie. Many of the writes without an answer were sent while the network was stopping, and never arrived.

That load has no offers, amendments, caps or changes of validators. So one run of `record/many` with `--churn` was changed to begin on 0.5.0 and upgrade in an outage. It failed one of its 51 checks, 44 times: a followed feed's items from before the upgrade differed from the same items afterwards. The difference is the new field `replaces`, which the changelog lists. Without that field the same record passed.

Not tried: an upgrade on separate machines, or of a network with millions of bookings. Archives and chartered ledgers are upgraded only in the fixtures.

## Fixtures

A debug build of 8d17e361 made them, after the last change to stored bytes. They now also have counts that owe a unit, added nights, a held night on an offered leg, and changes of suppliers that were committed or refused. A sixth network, `change`, was killed with an open intent in a snapshot, and with a lower count on its way. The generator insists on the shared file of last votes, and in `grown` on a certificate that rests on a list of votes.

Its first try at `transfers` missed its moment and kept nothing: 2 rooms were on their way, and not 6. It gives each operation only 200 ms, and six other networks were being made beside it. The second try, alone, met it. All 23 stopped networks of the six releases then started whole.

`clients/vectors.json` isn't kept by release. It has certificates of format 3 already.

## Installs

| How | Commit | Build | The demo |
|---|---|---|---|
| The README's first command, in a fresh clone | 977366ef | As released | ran |
| From packages, by [the manual](../docs/deployment.md#installing-without-a-checkout) | 641010f7 | `opt-level` 1, without LTO | ran |
| From a `file://` git URL | 641010f7 | The same | ran |
| The release build | 8d17e361 | As released | ran |

The program's package had 11.9 MB, nearly all of it fixtures. It leaves those out now. The install wasn't repeated after that.

## Duplicates and dependencies

A search for repeated runs of six lines found two real copies, both among the known issues' scripts: `operators_site.py` of `sites.py`, and `record_net.py` of `record/lib/net.py`. They are merged, which removed about 700 lines. The longest of the other runs are lists of fields, and set-up in tests.

`cargo deny` accepts the licences, versions and sources. Its advisories weren't checked, since this machine can't fetch them.
