# The gateway: threads, admission and what an answer may claim

The figures come from the `small` localnet without delay, on a 32-core AMD EPYC virtual machine that was busy with other work
(load average 60 to 350). CPU time and memory are usable. Latencies were not, and are left out.

## Where the work is done

A partition's thread also runs consensus, so it only signs batches, matches blocks to waiters and reads state. API threads parse,
compile, and write JSON. At 5,000 bookings/s and 15,000 reads/s one gateway used about 1.3 cores: 21% on API threads, about 1% in
the desk's own functions, and most of the rest on its replicas' pairings and signature checks, which follow the rate of blocks
(here at least 5 ms apart) and not of operations.

| API threads, CPU-µs for each operation at 41,000/s | Runs |
|---|---|
| One work-stealing pool of 4 | 24.1, 17.1 |
| The same, of 2 | 15.1, 23.6 |
| One thread | 11.2, 14.1 |
| Later, alternating: the pool of 4 | 19.7, 18.7, 9.4 |
| against threads that each keep their connections (chosen) | 13.9, 15.1, 9.8 |

The first guess was that a small pool would cost little. It seems to pay for waking idle workers and for tasks that change
cores. In the last pair of runs the gateway was backlogged, so batches were large and the two came out equal. The chosen version
also yields less often, and the two changes were not measured apart. Its price is that one connection gets at most one core.

[What a request costs](gateway-cost.md) has the later profile, and the figures for floods and overload.

## Admission

A fixed bound on work in flight keeps memory flat, but a bound that allows 50,000 bookings/s means seconds of queue on a slow
partition. So the bound shrinks to 750 ms of the measured throughput while writes wait longer than that, with a floor that rides out
a change of leader. Refusing only while the oldest write is late was rejected on paper: by then twice the target is queued.

Offered 250,000 bookings/s for 14 s, one gateway (with the pool of 4) stayed under 510 MB, and the mean wait of accepted bookings in
each sample of about 2.5 s was between 0.49 and 1.09 s, with no trend. It committed 0.76 million and turned away 0.5 million of the 3.5
million, though: its few streams could not be parsed at that rate, and most of the rest never reached admission.

## An error must mean that nothing changed

A submitted batch can be ordered at any later time, so it gets an error only when it provably can't commit: a ledger has decided a
solo block, and the batch is not on that ledger's chain. In each doubtful case the answer is `pending`: blocks were skipped by a
snapshot, or the gateway's key stopped being accepted.

While `require_overlap` is unmet, a new booking gets an error rather than a certified refusal, which would use up its key. At first
repeated keys got the error too, which hid their outcome for as long as the margin was short. They now go through.

## Reads

If one ledger decides each block a little before the other, a busy pool always has some unit pending, and a read that retried on the
newest state would never end. A waiting read therefore remembers the height that it first saw, and answers from the committed state
once that height is committed.

A search counts other partitions one after another. Stopping them all for one snapshot would couple their threads. Instead it compares
the channels' counts: a unit can show twice only if some partition has received more than its source had sent, and then the search
starts over. With one partition missing a unit could pass through it unseen, so the answer then says nothing of any other.
