# A rare bundle's way

## Problem

On 12x40 at 300 bundles a second, base chains took 4.3 cores at validators and 1.9 at gateways, for 115 blocks a second. A rare bundle also took about two blocks of its own partition, and a first use three convoys or more.
The aim was 4 cores for all base chains at 1,000 a second.

All figures are single runs with the `quick` profile, on a machine of which compilers took a third. So they give counts and CPU, and no waits. The runs at 500 a second have other changes too.

| Cores, of the validators' 4.3 | For |
|--:|---|
| 1.6 | BLS: two signatures and one pairing for each voter and block |
| 1.0 | Sending, reading and waking |
| 0.8 | What each turn does whatever has come: the tick, the relayer, the lookout and the hook |
| 0.3 | Executing |

No part is large, so the number of blocks counts most.

## A base chain's beat

It had kept the beat of its leader's convoys, and a leader that was no captain had none.

| Rule | Base blocks a second | Validators' cores for them |
|---|--:|--:|
| The convoys' beat, at 300 a second, when overload had made that long | 115 | 4.3 |
| Half a round of votes and three times their lateness, at 300 | 160 | 4.5 |
| A round for pulls, and a third of one if the queue has a booking or an operator's write, at 500 | 257 | 6.1 |
| **A round, divided by the square root of one more than such batches**, at 500 | 137 | 4.7 |

- **A base chain hardly sees a shortage of CPU.** Its thread has little work, so the scheduler runs it first. By its pace, its polkas came 5 to 10 ms late while convoys waited for hundreds. So the gap needs a floor that doesn't depend on load.
- The third row was a mistake. It told an operator's write by the key with which its gateway follows, and a gateway that has an operator's key sends pulls under that too.
- The square root spares networks with a few busy base chains. On `small` at 6,000 a second, side by side, single bookings waited 244 / 452 and 200 / 300 ms before, and 247 / 466 and 199 / 296 after.
- The price is that a pull or a booking which closely follows another waits for up to a round, even with idle cores.

## Decisions without a pairing

Every validator verified each block with a pull, for two reasons. It might have to carry the transfer, and it needs the decision to [vote on the import](imports.md).

| Option | Against |
|---|---|
| Verify when the import comes | The pairings move to the common worker, which is the busiest thread. |
| Decide the block on its MACs | A verdict on a decision that can't be proved stops the chain for good. |
| **MACs fill only the table for imports, and the leader carries** | A faulty leader can hold its transfers back until the next verdict, and then for the 400 ms or more that others wait their turn. |

Right MACs show that a quorum has cast the 2a, which is what `models/imports.py` calls having the decision. Captains still verify at once, on the base chain's thread. So does everybody if the block opens a side or changes keys, or if its leader promises no other.
Verdicts came every 267 ms for the sake of moves, although no unit on a base chain waits for one. They now come every 800.

Together, a block took 28 ms of the validators' CPU in place of 37 at 300 a second. At 500 it took 33, with more pulls in each, while sides were still opening.
Carrying no longer rests on two fixed stand-ins, whose death had cost a ledger's rare bundles seconds.

## One block for a rare bundle

| Option | Against |
|---|---|
| Each import of pulled units waits a fixed time | It delays those for which no booking is sent ahead. |
| **An import waits only while a queued booking awaits it and another** | A far gateway's booking may come after the first import. |

Blocks with only imports fell from 50 a second to 17, at 60 rare bundles a second. A first visit's booking waits in the lobby and holds nothing up, since anybody may leave an entry there.

## A first use

Imports can be screened only after the block with the openings, and the booking only after the imports. Each took a convoy of the lane in which every voter pairs.

| Option | Against |
|---|---|
| Execute a block on trial, screen the rest, and build one block with all | A party would have outcomes in the very block that admits it, which no mirror has met. |
| **Three blocks in one leaf** | Each voter still executes three small blocks. The lobby stays, and now holds the imports too. |

On a new 6x20 at 25 a second, side by side, that made 1,152 leaves and base blocks in place of 1,202, and first uses had a median of 981 ms in place of 1,051. The machine was overloaded, and the two builds' base chains had different beats.

## Smaller changes

None was measured by itself. A heartbeat between flowing blocks calls for no tick. A busy base chain that doesn't lead takes acknowledgments at its next turn. A side that sends nothing notes no decisions for imports, which was at most 0.17 cores at 480 a second.
The relayer looks through its deferred acknowledgments only after a decision.

## Not done

| | Why |
|---|---|
| Huge pages for the heap | The allocator's fast path takes a core, nearly all of it in one cache miss. Two networks side by side took 10.4 + 3.0 cores with them and 11.7 + 3.2 without, but 6 GiB against 2. |
| 2a votes to the leader alone, on a block with only pulls | By count it saves 0.2 cores, and a third of the blocks or more have a booking. |
| Fewer wake-ups for a localnet's delay | By count it saves 0.2 cores, and none on a real network. |

What is left is about 3 ms for each voter's block beside BLS, spread over a dozen messages and two syncs on cold caches. **The aim of 4 cores is missed by about a fifth at half of the rate**, before the logs' threads. Blocks no longer grow with the rate, but executing and acknowledging pulls does.
