# A node's threads

## Problem

A replica is a pure state machine. Something must give it sockets, a disk and clients without letting a sync, a snapshot
or another partition hold it up, and without paying for many thread wake-ups (`transport.md` has their cost).

## Choices

None of these was measured against its alternative.

- **One thread for each partition, and one for its log.** Syncing on the partition's thread would save two wake-ups for each
  vote, but a hub could relay nothing meanwhile. One write runs at a time, and all that is appended during it shares the
  next. Records that no message waits for are written within 100 ms.
- **The HTTP API's state is a hook on the partition's thread**, so reads need no lock or copy of the inventory. A turn takes
  at most 1,024 requests, after the turn's messages have been sent.
- **Partitions exchange parcels through slots, not queues.** A newer export, or list of handovers, makes the older one
  needless. So the memory is bounded, nothing is lost when a destination is busy or not yet running, and no partition
  waits for another.
- **Any connection can wake a dormant partition, on probation.** Letting only known members do so fails in the case
  that matters: a joiner knows only the genesis, and the hub that contacts it may have joined later too. The woken replica
  learns the sets from handovers, which prove themselves. Clients don't see it until it has found itself in one, and it
  stops after a minute otherwise.
- **A first start prepares the logs of all partitions**, not only the validator's own. Otherwise joining a second ledger
  would look like a lost disk, and a set that needs the joiner for its quorum could never let it back in.

## Wrong guesses

- A gateway was to connect with its account's key. An account has several gateways, and a restarted peer is recognized
  by its key, so each would have kept evicting the others. Each process has its own key, which the account vouches for.
- Strangers' frames were limited to 128 KiB. Eight handovers of a 90-validator ledger are about 210 KB, so a replica that
  lagged could not have learned the new sets from a new member. The limit is 1 MiB.
