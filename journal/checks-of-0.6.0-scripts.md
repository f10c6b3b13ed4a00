# The scripts of earlier bugs, before 0.6.0

## The problem

Convoys changed how nearly every shared partition votes, and the scripts of earlier bugs had not run together since 0.5.0.

## The first run

A model that wrote none of the release's code ran 367 cases on a release build of 7ff1fc9e: the testers' 325 of earlier releases, their 19 of 0.5.0, and the 23 of `known-issues/fixed`. The load average was 70 to 320 on 32 cores. 355 held at once, and one of the other twelve led to a regression.

| Script | Why it didn't hold | What followed |
|---|---|---|
| `solo-partition-raises-no-alert` | Its partition never went solo. | [A regression](#the-regression), which is fixed. |
| `verify-current-fails-for-pending-booking` | It never saw the booking as `pending`. Where two ledgers aren't connected, a convoy tells nobody of one's lone decision, so the gateway learned of it 4.6 s after the cancel, and the script looked after 3 s. | The port looks for ten seconds more, and holds. |
| `saved-sets-cannot-follow-late-handover` | It never got its late handover, in two runs and with eleven chosen delays. After a lent ballot, a ledger that returned decided its handover in a solo ballot, which names no partner's set. | In the port a flood first gives the partition a leader of its own. It gets that handover, and holds. |
| `own-api-never-safe-to-stop` | The program of 0.3.0, which writes its proposal, can't read a convoy's proof of a handover. The changelog says to upgrade the commands. | The port has two networks: one with the partner's changes, and one with an addition before them. Both are asked with and without a cache. It holds. |
| `extra-night-breaks-minimum-stay`, `room-without-flight-cannot-be-changed` | They lack the new forms of request. | Their ports hold. |
| `old-release-spoils-upgraded-disks`, `retired-forgets-approved-ledger`, `abandoned-proposal-bars-combination`, `revoke-prefix-with-old-reason-never-finishes`, `noted-token-of-added-partition-is-lost` | An older program had yet to be built. For the last that is only likely, since its output wasn't kept. | All held once it was there. |
| `second-account-stalls-first` | The machine was too busy for its set-up, in this run and in the next. | It held on 8d17e361, at a load of 34. |

The ports are in `known-issues/fixed`, and keep their originals' verdicts.

The testers' 40 scripts of faults, disks, years and hostile peers held too. The six of peers needed the new field `parts` of a quorum in their stand-in.

## The regression

**How it showed.** With a partner dark, no alert fired for a company that scrapes a supplier's validator, although its bundles had stopped. The supplier's gateway had no metric for it either. In 0.5.0 `ChimeraPartitionSolo` fired after 30 s.

**Cause.** An opened partition now stays joint until a ledger has business of its own there. `ChimeraLedgerWithoutQuorum` rests on base chains, and a supplier's processes run no partner's.

**Fix.** `chimera_status_solo` is also 1 while an opened partition has a dark member, which its replica knows from the pulses. So the alerts that people have loaded keep working.

**Rejected.** A roll call at each scrape would connect every validator to all others. A gauge for each partner would name the partners on a port that may need no token.

**Cost.** The alert now also fires if nobody has tried a bundle during the outage.

**Tests.** `a_dark_partner_shows_in_the_metrics_of_a_supplier_that_has_no_business_there` and the port both fail on 7ff1fc9e. With `--solo` the port tells the original story, with a move to make the partition go solo.

## The other ports of this release

| Port | Verdict |
|---|---|
| `extra-night-breaks-minimum-stay` | Stricter. The original took any commit, and the port demands all eight nights in the same room. |
| `room-without-flight-cannot-be-changed` | As strict, with the form that the manual gives. |
| `next-recovery-undoes-late-recovery` | Stricter. [An earlier reading](review-of-convoys-tests.md) called it narrower, since it lost two stories. They were put back for a trial, and neither can happen now: the original booking stands, so their further step is refused as `replacement_open`. |
| `shared-rush-gets-no-answers`, `witnessed-recovery-withdraws-units-of-new-partition`, and those whose imports changed | They use the one copy of the libraries, with the same loads, limits and verdicts. |

## Open bugs

Seven of the eight scripts of `known-issues/list` failed as expected. `shared-rush-gets-no-answers` passed, with its last outcome after 41 of 42 s. On 8d17e361 it failed at a load of 169, where 41,219 of 48,000 had an outcome, and passed at 117. So it stays a known issue.

## The second run

227 cases ran on a release build of 8d17e361, four at a time, at load averages of 33 to 233. They were the 19 of 0.5.0, the 28 of `known-issues/fixed`, and 180 of the 325, beginning with the status, outages, pulls, disks, recoveries and feeds. There was no time for the rest.

223 held. Two of the others are the originals that lack the new forms, and one is `second-account-stalls-first`. The fourth is the port of `solo-partition-raises-no-alert`, since that commit is the last before its fix. It holds on a development build with the fix, and hasn't run on a release build with it.
