# A stalled fault run reported units as held twice, and the checker was wrong

**Found** when `chimera faults --seed 1 --rate 80 --fault-ms 200 --wide --drills kill-mover` stalled on an overloaded machine. It left 1,141 operations unanswered, and reported three violations of "no unit is held twice". That history was lost, so those three can't be traced.

**Reproduced** with the same command on two cores beside six busy loops, and with the network's processes stopped (SIGSTOP) once the audit had begun. That left 1,499 operations unanswered, and gave two such violations. In both, an operator's move of a leg had got no answer. The network was then restarted from its disks, and each move was repeated under its key:

| Partition | Booked at height | The move's stored result | Unit sold again at height |
|---|---|---|---|
| rail | 246 | committed at 289 | 293 |
| air+hotel | 176 | committed at 302 | 306 |

So each unit was free when it was sold again.

**Cause.** The checker allowed for an unanswered move of a leg, or cancel of some legs, only as a possible end of the whole booking. A later answer that showed the booking standing ruled that out, and the booking was then taken to have had all its old units. Reads of pools were misjudged in the same way. The checker of 0.5.0 does the same. It seldom shows, since the audit normally gets every answer.

**A fix that was not kept.** It excused a unit only if such a change of its own leg had been sent in time, and no later answer showed the booking with that unit or, for a cancel, with that leg. A second reading found four real violations that it would have missed, so the checker stays as it was, and may raise this false alarm. A fix must also not excuse:

- a unit that the move's target names too;
- a cancel of all remaining legs, or of one that is later shown standing, if the booking still stands;
- two versions of a leg by one unanswered move;
- a move whose named target another booking held throughout.

**What that fix gained.** A sound history must stay sound if answers are hidden. Three starved runs whose audits finished had no violation: one of this version, and two of 0.5.0. In one of each, the answers to 10%, 30% or 60% of the keys were replaced by `pending`, 60 times in all.

| | Before | After |
|---|---|---|
| Of those 60, histories with any violation | 43 | 0 |
| Of those 60, histories with a unit "held twice" | 41 | 0 |
| Violations in the reproduced run | 2 | 0 |

**Left open.**
- The lost run's violations fit this cause, but that is an inference.
- A run that starves still fails, as a stall. None of its limits was changed.
- A run that aborts while stocking drops the attempts that are under way, and isn't judged. Checking one such history by hand gave two violations of "a read shows the state at its height". The key after a booking's is missing there, which suggests a racing cancel that was never recorded. That wasn't confirmed.
