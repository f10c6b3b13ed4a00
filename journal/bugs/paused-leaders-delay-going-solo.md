# Two paused leaders delay a ledger's going solo (open)

**Found** once by `record/run 52008 80 --strict --churn`: a leader that had just been paused left a joint ballot only after 30.8 s, while its ledger's quorum was up.

**How it was traced.** A model read the pacemaker, and suspected the margin for [common stalls](common-stalls-never-forgotten.md), which is twice the stall. Its first 24 scenarios, with one or two leaders paused at once, all took under 2 s. Of 120 random ones, five took 37 to 39 s. Each had one of four validators dead, two leaders paused in turn for 15 s, and the partner dark just after. With that margin capped at 2 s, none of the 120 took over 1.9 s. The first run was not repeated, so only the likeness says that this was its cause.

**Cause.** Leaders with over a third of the weight have each stood still, with no steady spell in between. That is just what a slow block looks like, so every wait in joint ballots is stretched, including the one for a partner.

No fix is kept:

| Option | Why not |
|---|---|
| Cap the margin (run, as above) | Blocks that take every validator longer would never commit again. |
| Leave the margin out while the leader says that a partner is absent (reasoned) | A partner that executes a slow block a little later is absent too, so the ledger would leave each such block. |
| Leave it out only if the partner's connections are broken (reasoned) | It is sound, but helps with no cut or pause. |

Telling a pause from slow work needs the time that execution took, in the leader's heartbeat.

**Test.** `a_ledger_soon_goes_solo_although_two_of_its_leaders_have_just_been_paused` in `consensus/tests/scenarios/slow_blocks.rs` is expected to fail.
