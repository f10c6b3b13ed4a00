# A client's local read could lack its own write

**Found** on 2027-01-07 by a model that tested the clients, and had written none of the code.

**How it showed.** A committed booking read `unknown` at a lagging gateway in three ways: its answer had no `token`; the caller had put 64 tokens into `after`; or another client had handed over a token of an added partition.
Also, one gateway's token with 300,000 leading zeros made every later read too large for the others.

**Cause.** `ReadTokens` kept a gateway's text, and dropped in silence whatever it couldn't fit or place.

**Fix.** It keeps places, and writes tokens itself. A certificate gives the place where there is no token. Places of unknown partitions are kept, and go with any read of an unknown partition.
When `after` would overflow, the caller's tokens are condensed into one that demands as much.

**Cost.** One lock now covers all partitions of a client, where each had its own. A read of an unknown partition fails as `invalid` at a gateway that lacks a later addition which a noted token names.

**Tests.** `crates/client/tests/client/tokens.rs`.
