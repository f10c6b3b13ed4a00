# Clients in three languages

**Problem.** Three clients must accept exactly the same certificates, and tell their callers the same thing after the same
failures. One that accepts too much can be lied to, and one that accepts too little stops for good at the first handover that it
dislikes.

## One implementation or three

0.1.0 had three, to avoid a compiled package for each platform, and kept them together with `clients/vectors.json`. That guess
was wrong in two ways. The vectors held the verifiers together but not the rest: Python and TypeScript returned a final `invalid`
after an attempt that had committed, where Rust raised, and Python sent its token to `HTTP_PROXY`. And a fault in the shared design,
an operator's leaf that held a partner's units, had to be found and fixed three times. In a web service with 300 users, Python made
23 holds a second and Node.js 19, because pairings ran on the caller's thread.

| Option | One signature check | For | Against |
|---|--:|---|---|
| Keep three, and move pairings to workers | 1.5 ms in Python, 21 ms in TypeScript | No compiler to install | With a block every 10 ms in two partitions, TypeScript needs four cores, and can't add under 20 ms. Every change of format is made three times. |
| The Rust verifier as WebAssembly | not measured | One package for all platforms, and browsers | It needs a second Rust target and a C compiler for it, and loses blst's assembly. The target's library wasn't to be had for the project's Rust version, only for older and newer ones. Retries and tokens would still be written three times. |
| The Rust verifier as a native module | 0.9 ms | One verifier | The same, for retries, tokens, proxies and timeouts, which is where the clients had differed. |
| **The whole Rust client as a native module** | 0.9 ms | Everything is written once, and runs off the event loop | A package for each platform, and Rust to build it. No browser, which 0.1.0 didn't promise either. |

The last removed about 1,500 lines, among them a hand-written Ed25519. The modules pass JSON text, so a new operation needs no
change in them. Python uses the stable ABI, and Node.js Node-API, so one build serves later versions of each.

The client's thread never takes Python's interpreter lock, for which it could wait 5 ms at a time. It leaves replies in a queue,
and a Python thread takes all that are there at once.

## Combining calls

A stream that stays open in both directions is the cheapest, but a proxy that buffers requests holds it for ever. So concurrent
attempts at one gateway go as one finite request, below the retry loop, which is unchanged. A fixed wait to collect them would delay a
lone call, and with a silent gateway would open 6,000 connections in one timeout at 2 ms. The wait is instead 0.5 µs times the square of the
open requests: nothing when idle, 3.5 ms between requests when answers take 300 ms, and under 300 connections after 12 s of silence.

At 2,000 holds a second with WAN delay, on an idle machine, taking turns:

| Spacing | Added at p99 in Python, ms | In TypeScript | Cores |
|---|--:|--:|--:|
| **0.5 µs** | 2.2, 5.1, 5.8 | 4.1, 3.2, 4.2 | 0.72 to 0.78; 0.60 to 0.62 |
| 0.06 µs | 4.4, 6.0, 5.3 | 4.0, 3.6, 4.4 | 0.79 to 0.83; 0.64 to 0.67 |

The first measurements, on a shared machine, showed 66 to 143 ms added, and the spacing was suspected. It was the wait for a core. The
benchmark also ran the generator before the client, so that it compared two different moments; it now runs beside it. It no longer
compares medians, which with two partitions of unlike latency jump by 35 ms either way.

## On a busy machine

The aim is under 20 ms at p99. These are release builds, on 32 cores that other builds and simulations shared. The load average says little about whether a client gets its core.

| Build, and load average | Added at p99 in Python, ms | In TypeScript |
|---|--:|--:|
| 7fc4a5a, about 40 | 8.3, **24.7**, 12.1 | 17.8, 12.8, 3.1 |
| 6a19dd6, 75 to 96 | 10.4, 5.9, 6.4 | 2.8, 3.5, 4.0 |

An earlier series, while other work kept every core busy, added 26 to 92 ms.

## A stream behind a proxy

The load generator's stream stalled behind nginx for the same reason. Finite requests for everyone would have changed what the
benchmarks measure. So a stream writes nothing until its headers are back, and after 200 ms an empty request races it. If that wins, the
lines go through the combiner. A wrong verdict costs only some CPU.

## What callers are told

- **An error after a doubtful attempt becomes `pending`, or is raised.** `overloaded` says that this attempt changed nothing. A caller
  who took that for the whole call would book again under a new key. `unauthorized` comes in the middle of a token's rotation, and
  `invalid` from a proxy that cut the body.
- **Tokens go only on local reads.** A linearizable read includes all that was answered before it anyway.
- **Proven and claimed places are kept apart.** Dropping every token that fails would lose the client's own writes, and keeping all lets
  one gateway stop reads everywhere. A token that is handed to another process lists both, so that the claim stays droppable there.
- **A retired set is judged by when the call began**, not the attempt. An earlier attempt of the same call may rightly be in the old
  set's last block.

## The schema

Schemathesis found that the derived schema of a request, an `allOf` over bodies that forbid other fields, could be satisfied by
nothing. At first its settings accepted any 400. Now the schema has every limit that JSON Schema can state (`ops/src/constraints.rs`), and
a check of our own wants 400 for a body that breaks it. A body that fits may get 400 only for what the schema can't say: bytes
rather than characters, equal keys, ranges, cursors, tokens, cards, and pools times units. The settings also allow 503 for a linearizable
read with `wait_ms` 0, and 200 for a stream whose lines are bad.
