# The load generator

**Problem.** It shares a machine with the validators, must offer 25,000 bookings, 3,000 cancellations and 75,000 reads a second
on about two cores, verify every certificate, and leave a history from which a checker can account for every unit.

## Decisions

- **Fresh pools for each run.** With one shared catalogue, a second run finds units sold by the first, and its history can't be
  judged alone. A random prefix costs a stocking step and leaves pools behind. It also makes generators on separate machines
  independent, so that no check needs their clocks to agree. The price: they don't fight over the same hot rooms.
- **Stock from a rehearsal.** The trips depend only on the seed, so drawing them once beforehand gives each pool's exact demand.
  A formula would have repeated the generator's logic. Sizes are rounded up to powers of two, at a fixed offset for each
  partition, so that 256 pools share a `stock` operation.
- **A thread and a stream for each region, with reads apart.** A pairing takes a millisecond, which would be a fifth of what a
  local read may take. Verified blocks are shared by all threads, so a block costs one pairing and not one for each region.
- **The history waits in memory.** Eight seconds at 25,000 bookings a second made 475 MB. LZ4 took 3.3% of the generator's samples.
  How much a direct write would delay validators' syncs was not measured.

## Measurements

`holiday` on `small` with WAN delay and 20 ms blocks, on 32 AMD EPYC cores that other jobs were also using. One run each.

| Bookings/s | History | Cores | Lag p50 / p99, ms | Longest wait of a thread for a core |
|--:|---|--:|--:|---|
| 25,000 for 15 s | yes | 2.2 | 1.4 / 61 | 8.3 s |
| 25,000 for 8 s | yes | 1.6 | 9.0 / 196 | not recorded |
| 25,000 for 6 s | no | 1.0 | 22 / 861 | not recorded |
| 100,000 for 5 s, 30% turned away | yes | 4.2 | 25 / 489 | 4.6 s |

Cores are averaged until the last answer, so runs with a backlog read low. The profile is flat: allocation 12%, copying 6%, the
kernel 12%, SHA-256 3%, and BLS arithmetic a little over 7%.

## Rush

`holiday` arrives evenly, on 48,000 pools, from one account. `rush` adds what real traffic has, and three choices shaped it.

- **The rate over time is a table, fixed by the seed.** Arrivals are drawn as before and mapped through it, so the count stays exact and the
  generators of separate machines burst together with no word between them. Bursts drawn by each generator would have averaged out.
- **Events never meet.** A burst on top of a sale would make one seed's p99 another's p99.9. They have fixed places in a cycle of 30 s, and
  a burst varies only within its own stretch.
- **Marketplaces are gateways that the network already has**, dealt among accounts. Starting further gateways for a run would have cost cores,
  and a localnet would not have delayed their traffic. The generator asks each gateway whose it is, since a retry at another marketplace's
  gateway would book twice.

At 8,000 a second for 30 s it stocked and audited 220,000 pools by partition, and its 1.3 million lines had no violation.

## Wrong guesses

- The first lags looked like a defect in the lane's loop. In a run with 148 ms of lag at p50, `schedstat` showed each lane running
  for 0.5 s and waiting for a core for 4.4 s. Low CPU use with high lag is therefore ambiguous, and the report now has `starved_s`.
- The client first merged all that it had seen into one token. That was correct, but the checker could not trace 16,310 such
  tokens in a six-second run to any answer. The Rust client now sends tokens as it received them.
- `churn` first let the hotel's newcomer leave during the loss of margin. In `small` the hotel has no other validator outside rail,
  so the margin came back by accident.
