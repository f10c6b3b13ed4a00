# A faulty leader can delay a batch, or a hold's lapse, by seconds

**Found** in the manual, which admits it. **It is open, and no fix exists** for a protocol in which one validator proposes at a time.

**How it shows.** A leader ignores a batch until the gateway complains of it, or makes no block for a hold that is due until voters find it 5 s overdue. Beyond that it is replaced. Nothing is lost, and no answer is wrong.

**Why it stays.** Take a run in which the leader keeps a batch for a time that is shorter than the timeout. In another run the leader is correct, and the gateway's message to it takes that much longer. Every other process sees the same in both,
so a rule that replaces the first leader also replaces the second. A shorter timeout only moves that bound, and deposes correct leaders on slow links. In the same way, a leader that puts a lapse off by less than the clocks' tolerance
sends just what a correct one with a slow clock sends.

With several proposers at once, a batch could go to many. That is [another protocol](../mysticeti.md), and wasn't built here.

**Tests.** `a_leader_cannot_delay_a_batch` and `nor_the_lapse_of_a_hold` in `consensus/tests/scenarios/powers.rs` are expected to fail. Each first checks that the delay has its bound.
