# Unread answers could use up a node's memory

**Found** on 2027-01-07 by a model that tested limits and overload, and had written none of the code.

## How it showed

With no token, 30 KB of HTTP/2 requests for `/metrics` made a gateway or validator hold 30 to 50 MB for each connection, of which 8,400 are allowed. With a token, a stream that asked for a closed pool
and read nothing held 300 MB, where 16 MiB is promised.

## Cause

Nothing counted a response once it was handed to the HTTP library, and nothing summed over streams or connections. The estimate of a waiting answer left out `closed`, `bookings`, `moves` and the units of holds.

## Fix

`gateway/src/budget.rs` counts for each connection its requests' heads and bodies, its waiting answers, and each piece of a response until the library drops it. Clients with a token share 1 GiB, and all other connections 64 MiB.
Beyond that the connection that holds most is closed, so a health check survives a flood. The estimate now covers every list in an answer.

Two things can't be counted from outside the library. An HTTP/1 head is now limited to 64 KiB, from 400. The state of HTTP/2 streams whose headers are queued is bounded by keeping only 256 such connections that have shown no token.

Fewer streams for each connection would only have divided the sum. Closing the oldest connection, and not the largest, would let one flooder close every health check.

## Cost

Each piece of a response takes one small allocation and a few atomic operations. A request's head can't be over 64 KiB.

## Tests

`crates/gateway/tests/api/memory.rs`, and those in `budget.rs`.
