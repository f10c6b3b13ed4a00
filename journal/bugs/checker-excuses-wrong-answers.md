# `chimera check` passed histories with wrong answers

**Found** by a model that compared the known bugs with what the checker judges.

**How it showed.** Two histories were recorded on real processes of 0.2.0, and the checker found no violation in either.

| Wrong answer | Why it passed | Violations now |
|---|---|--:|
| `max_per_account` with another option free | Any one pool near its cap excused the refusal. | 1 |
| `sold_out` for competing legs, on shared pools with `max_hold_ms` | Any rule of sale excused it. | 1 |
| An operator's `unknown` for a refused booking | Such reads weren't judged. | 1 |
| A room booked, and with that read's token the seat free | The token of a read with `overlap` was dropped, and each read is true at its own height. | 12 |

**Fix.** A refusal must hold for every choice of options, within the rules and caps that were in force. `sequels.rs` compares a read with the one whose token it carries. The same two runs on the new program pass. The simulator now reads each leg at every replica with such a token too.

**What it still can't judge.** Refusals of pools that were ever retired, withdrawn from or closed whole, or that changed between shared and not. The simulator runs no gateway's pulls, so it can't judge a gateway's decision to let a booking be refused.

**Tests.** `crates/check/tests/violations/sharing.rs`, and the last two tests of `states.rs` there.
