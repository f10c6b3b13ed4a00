# A recall guessed at the units, and the booking stayed `pending`

**Found** by a model. The first two came with [recalling only what is lacking](recalls-take-too-much-or-nothing.md), and no release had them.

| How it showed | Why the gateway didn't know the units |
|---|---|
| With 280 scattered rooms in an opened partition that the account had never used, a stay got no outcome, even if a room was free. | A survey had room for 200 runs of units, and left out the pools beyond that. |
| With a rival's bundles in doubt in an outage, a stay didn't get the one free room. | A survey named no free unit of a pool that had any in doubt, and a quorum had to name the very same units. |
| A booking of a taken seat by number stayed `pending` beside a closed partition of the genesis whose partner was dark, and so did one of a free seat in the second of two such partitions. | Its survey said only whether a pool was empty. |

**Cause.** The gateway then assumed that the holder had every unit, and recalled the first choice among those, again and again. 0.4.0 got away with that in opened partitions, because a recall emptied the pool.

**Fix.** A survey names each pool's free units and its doubtful ones, whole. A set goes as runs or as a bitmap of 8 KiB, whichever is surely shorter, so the size of a pool bounds it and no limit is left to pass. A unit counts as free if a quorum has found that unit free, whatever they say of others. Until a quorum has answered, a recall goes by any validator's word. One table of words replaces two.

**What was not chosen** (reasoned, not built).
- Pages, or pools that take turns: a word must account for the transfers that the booking has seen since, so old pages would often be useless.
- Trying other candidates after a fruitless recall: it finds a free room in the end, but can never prove a refusal.

**Cost.** A survey can take 1.6 MB, if 100 pools each have over 1,365 runs both free and in doubt. A closed partition of the genesis now names its free units while a ledger there is silent, which `privacy.md` had always allowed.

**What is left.** The guess remains for the pulled units of a closed partition whose ledgers all answer. That delays a refusal by 3 s at most.

**Tests.** Three in `chimera/tests/openings/recalls.rs`, `a_room_that_is_not_free_there_is_refused_although_others_are` in `gateway/tests/api/admissions.rs`, and one each in `surveys.rs` and `node/src/survey.rs`. The test of the outage passed without the fix at first, since its one hold lapsed after 10 s and ended the doubt.
