# Signed offers

## The problem

A supplier never agreed to a price, and each new rule of sale needed a new release. Checking a signature takes ten times as long as a booking.

## Where the signature is checked

| Option | Why it was or wasn't chosen |
|---|---|
| In execution, against each of the pool's keys, with a certified refusal | It needs the state, so it runs in order and once for each key. Every replay and every plan of a pull would pay again. Not built. |
| **The offer names its signer, and a false signature makes its batch invalid** | The check needs no state, so a block's offers are checked in batches on up to eight threads. A replay skips it. Execution only compares keys and a time. |

That costs 32 bytes an offer, and its booking names pools by digest and not by number. A gateway checks each offer as it arrives, so one false offer can't spoil others' batch.
The partition's thread still waits for those threads. Checking while the block executes would hide little, since the checks take far longer.

## Decisions that the design left open

- A pool without `offer_keys` takes no offer. Otherwise an account could sign its own deadline for cancelling.
- An offer's deadline replaces the pool's, so that a flexible fare can be more generous than the default.
- `check` passes over `offer_keys`, since a marketplace asks for a price only once it knows that there is room.
- Keys are kept out of line, so a pool's rules grew by 16 bytes, and not by 128.

The rate of a network with an offer on every leg has not been measured.
