# Faulty leaders passed the lead among themselves, and asked for snapshots without end

**Found** by a [reading of the code](../code-read.md), and shown by tests.

**How it showed.** A leader could hand off to any of the next six, so one faulty validator in every six places kept all correct ones out. Each could ask for a snapshot every 80 blocks, for two minutes.

**Cause.** Only the leader knows who lags, and whether its own log is long. Validators took its word for both, any number of times.

**Fix.** They take its word once.

- After a handoff they probe the validators that it has passed over, if those are as well placed as the new leader. If one answers, the handoffs of the next twelve terms stop at the first such validator.
- They vote out a leader whose blocks have asked for more than two snapshots while their own logs are short. A correct leader now stops asking as soon as a snapshot is due, and not only once it is written.
- A leader that is being voted out for its conduct or its tenure can't choose its successor.

Making every so many terms impossible to pass over was weighed too. It would put a remote leader in charge now and then in every healthy network. So faulty validators that are better placed than all correct ones still lead most of the time.
All that is left to them is the order within a block, a delay until the complaint, and blocks full of replays, which bring snapshots as often as a full load does.

**Cost.** A few probes after such a handoff. Within those twelve terms, a successor that lags costs one failed term, after which it is passed over for a while. So did [one that was down](handoff-to-dead-successor.md). A leader of 0.2.0 that needs a snapshot, and is slow to write it, may be replaced.

**Tests.** `leaders_cannot_keep_passing_over_validators_that_are_up` in `consensus/src/pacemaker/tests.rs`, `so_is_one_that_keeps_asking_for_needless_snapshots` in the scenarios, and the simulator's schemers.
