# Clients in three languages

**Problem.** Three verifiers must accept exactly the same certificates. One that accepts too much can be lied to, and one that
accepts too little stops for good at the first handover that it dislikes.

- **Native code, not bindings.** Binding the Rust verifier would need a compiled package for each platform. The price of three
  implementations is paid with `clients/vectors.json`. The Rust tests build it with keys that they hold, state each expected
  answer by themselves, and fail if the file is stale. The Python and TypeScript tests also put junk in every field of one
  certificate, since JSON's types are only claimed there.
- **Ed25519 is written out in the Python client.** A handover's new cards must be checked, or a dishonest ledger could cancel its
  partner's keys in a sum, or claim its partner's validators as overlap. Validators use the rules of ZIP 215, under which some
  signatures pass that stricter libraries reject. One validator could then halt every Python client. The check is 35 lines, handles
  only public values, and has a vector with such a card.
- **An error after a doubtful attempt becomes `pending`.** `overloaded` says that this attempt changed nothing. A caller who took that
  for the whole call would book again under a new key.
- **Tokens go only on local reads.** A linearizable read includes all that was answered before it anyway.

Schemathesis found that the derived schema of a request, an `allOf` over bodies that forbid other fields, could be satisfied by
nothing. At first its settings accepted any 400. Now the schema has every limit that JSON Schema can state (`ops/src/constraints.rs`), and
a check of our own wants 400 for a body that breaks it. A body that fits may get 400 only for what the schema can't say: bytes
rather than characters, equal keys, ranges, cursors, tokens, cards, and pools times units. The settings also allow 503 for a linearizable
read with `wait_ms` 0, and 200 for a stream whose lines are bad.

## Streams in Python and TypeScript

Neither httpx nor Node's `fetch` promises to read a response while it still writes the request, so the Rust client's sliding
window would need other HTTP libraries. These two send batches of 2,048 lines, and `send` is a batch of one in the same retry loop.

| Bookings a second, `small` with WAN delay, a shared machine, taking turns | Concurrent `send` | `send_all` |
|---|--:|--:|
| Python, 100 threads | 318, 306, 291 | 5,322, 4,211, 4,465 |
| TypeScript, 500 promises | 194, 143, 201 | 3,938, 4,325, 3,772 |

A pairing takes 20 ms in TypeScript, of which 11 are the Miller loop and the final power. Keeping the summed key's checks and
tables would save 3 or 4, at the price of assembling the check from the library's inner parts. It was not done.

A gateway that says `unauthorized` after another left the write in doubt was first reported as a plain error. That happens in
the middle of a token's rotation, and would make a caller book again. It now raises.
