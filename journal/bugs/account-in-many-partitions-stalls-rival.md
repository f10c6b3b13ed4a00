# An account in many partitions stalled its rival

**Found by** a tester (a model), with `account-in-many-partitions-stalls-rival`. One account kept a cancel in flight in each of 1,800 partitions, and a rival's bundles elsewhere waited for up to 40 s on a crowded machine.

**Cause.** A common worker visited every partition that had work before it read its links again. A bundle needs about ten visits, and each waited for hundreds of the other account's.

Giving turns by each partition's past CPU time wouldn't help, since each of the 1,800 is quieter than the rival's one.

**Fix.** `node/src/worker/rota.rs`. A partition with work joins the queue of a party that has lately had entries in it, the shortest if there are several, and the queues take turns. A round ends after 5 ms of CPU. If 8 MiB of frames wait for visits, it goes on instead, so that the links still hold back a flood.

**Test.** `an_account_in_many_partitions_has_no_more_turns_…` there. The script held, with 0.7 s for the slowest bundle at a load of 52. That proves little, since it shows the bug only on some runs.

**What is left.** Partitions that have had no entry yet share one queue, so a rival's very first booking in a combination can still wait behind another account's openings.

**Cost.** A crowded worker polls and writes its journal more often. That wasn't measured.
