# What a validator receives and signs for

## Problem

A booking is several hundred bytes of JSON, and each byte of a block is sent and written about a hundred times. Yet a
certificate must bind the pools' names, and a retry through another gateway must count as the same operation.

## Choices

The alternatives were weighed on paper. The one measurement is of the result: 73 bytes a booking in a block, with five
pools, a UUID key, 0.12 cancellations and a batch header for every 25 (an earlier form of `crates/inventory/examples/measure`).

- **Pools travel as numbers, and are hashed as digests.** Names would be about 45 bytes each, digests 16, and numbers are
  up to 3. But one gateway may know a pool's number while another doesn't yet, so numbers can't be part of what is compared.
  A validator keeps each digest in the cache line that the booking touches anyway.
- **The compared body is the wire form itself**, with digests for numbers. A separate canonical form would be a second
  encoder in three languages.
- **Keys travel whole**, a UUID as 17 bytes. A digest would save one byte on those, and the feed couldn't name bookings.
- **A traveler's digest is salted for each booking**, and the certificate carries the salt. With one key for the whole
  account, ledgers could link a traveler's bookings, and a verifier would need the account's secret to check the traveler.
  The cost is that all of an account's gateways must share one secret, and keep it through key rotations.
- **A move of everything goes by pages** of 1,024 pool numbers and reports ranges. One operation for all pools would be
  unbounded work in a block, and a cursor would make each page wait a round trip for the one before.
- **An account or operator has a list of keys**, which each ledger sets. With one key, an account would be shut out from
  the first ledger's change until the last.
