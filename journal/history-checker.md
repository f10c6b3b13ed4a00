# Checking histories, and what fault runs found

## The problem

A benchmark leaves millions of attempts, some never answered, on stock that the history may not show. The checker must
find any wrong answer, and never blame a right one.

## The choice

A search for a linearization, as in Knossos or Porcupine, was ruled out without trying it: it is exponential in the
operations that overlap, and thousands do. Every answer already names its height and index, so the checker verifies that
claimed order against real time, and replays it. A system that lies about the order is caught by one or the other.

Three things have no place in the order that any answer names: a move's arrival, a hold's expiry, and an operation with no
answer. Arrivals and expiries are bounded in real time and applied as late as the answers allow. An unanswered operation
suspends the checks that need its pools' free units; fault runs resolve every one first, so they lose nothing by that.

## Can it fail, and is it fair?

On one real history of 70,035 lines, a single answer was changed at random, 15 times in each of seven ways: a booked unit, a
moved unit, a commit turned into a refusal, a booked unit read as free, a free unit left out, a cancel's effect, and a
read's height. All 105 were caught. The same history gave no violation with 0.05%, 1% or 20% of its answers lost, cut short
at two points, without its stock, or without half of its clients. It gave one when a key's first attempt was removed and a
repeat kept, which is why the checker assumes that it has every attempt at a key.

Search, feeds, retirement, expiry and accounts were tried against a real network with one rule broken in its code, under
`--wide --drills`:

| Broken rule | Caught by | Violations |
|---|---|--:|
| A search's cursor repeats its pool | `whole_pages` | 268 |
| A search adds up partitions without comparing their channels | `counted_once` | 1 |
| A feed skips a record after a full page | `true_feeds` | 639 |
| An account's feed shows every account | `true_feeds` | yes |
| Holds expire 200 ms late | `exact_expiry` | 99 |
| A retired pool still sells | `retired_pools` | 107 |
| Suspension is ignored | `account_standing` | 174 |
| `require_overlap` is ignored | the `lose-overlap` drill | 1 |
| Validators accept any key for an account | **nothing** | 0 |

The last gave no wrong answer: the gateway with the old key could no longer follow its partitions, so its writes stayed
pending. `accepted_keys` has failed only on forged histories. `counted_once` is weak too, since any other unit on its way
hides a double count.

A hold's answer gives away its block's time, as `expires_ms` less `hold_ms`. So expiry is judged to the millisecond without
the client's clock, where the first version allowed a second early and any lateness.

## Wrong answers that it let through

Fifteen planted answers passed. Two were overselling: a pool that the history had stocked was allowed any other unit as older stock, so a
pool of one room could sell two. The default scope now takes such a pool's stock to be complete. That makes a history wrong that adds to an
older pool without `--inventory`, which is rarer than it is to trust the default. The rest passed because the replay knew only "live" and
"ended", and judged only refusals for missing units. Each state and reason is now compared with what could have caused it.

Held replacements, cancels of some legs, closures, rules and revocations came later. Forged histories test that the checker rejects, and
`chimera/tests/lifecycles.rs` that it accepts: 400 random lives on 240 units, against real processes. That found one wrong rule in the checker, which
wanted a ledger's feed to show the end of a booking whose last leg there had been cancelled before. Three things are judged less than they could be:

- On a pool that ever had a closure or a rule, lowest units and refusals for missing units are not judged.
- `sell_until_ms` and `cancel_until_ms` are not compared with the blocks' times.
- A hold that is 9 s overdue may have been released by one ledger alone, so from then on reads and moves may find its units free.

The first rule for that release counted from when the hold was sent, and let it explain a sale too. A hold that had waited out a stall
could then be sold again and still read as `held`. The deadline is now the certified one, put on the client's clock by the promptest hold's
answer. The release must also follow every read that shows the hold as `held`, and it explains no sale in that partition, since every ledger decides
a sale's block. Likewise, a booking that had lost a leg was at first left out of the checks across partitions, which now go leg by leg.

## Speed

6.06 million generated lines (3.4 GB) took 36 s on 32 cores, with 69 s of system time: the parsing threads queued on the name
table's lock for every absent field. With that mended, and single units inserted in place of merging bitmaps, it is 19 s.

## What the first fault runs found

No history had a wrong answer. The probes found these:

| Finding | Seen in | Cause |
|---|---|---|
| After `kill -9` of everything, a validator answered a local read from two blocks before a certified booking. | `small`, seed 2 | It counted as caught up once it had what its peers knew to be decided, and the last decisions lived only in their locks. It now needs one fresh read first. |
| On a starved machine (load 100 on 32 cores), joint partitions answered nothing for 30 s while base chains went on. | `small`, seeds 2, 3 and 4 | A joint ballot's timeout started afresh after each solo spell, so it never grew to the real delay. |
| With air dark, all partitions stalled for 30 s, and stayed slow after healing. | `tessera`, with blocks 40 and 150 ms apart | The 145 processes overloaded the machine, and changes of leader fed the overload. |
