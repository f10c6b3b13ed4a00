# Moves that meet unsettled units, and legs that compete

Both certified `sold_out` while units were free.

## Moves

A unit that a block freed can't leave the partition until a later header settles that block, since a merge might give it back to its
booking. Headers settle every 800 ms, or sooner for a move, but never sooner than every 270 ms. So 66 and 89 of 100 withdrawals just
after a certified cancellation were refused for good. Now none of 100 is.

| Option | Why or why not |
|---|---|
| Settle in every block | Each verdict costs every validator a pairing. |
| The leader holds every move back until all before it is settled | Adds a commit's delay to all moves, though few need it, and a faulty leader needn't. |
| Put the move off whenever it would get more after settling | On a pool with a steady flow of cancellations, `move --all` would never run. |
| **Put it off only for blocks up to a height that its batch names** | Chosen. The gateway's first attempt names any height, and later ones that of the block that first put it off. |

A move that then leaves units says `unsettled`. One that could take nothing but unsettled units is always put off. While a partner is
dark no verdict comes, so the gateway answers `pending` at once. `move` with `all` is then refused as `unsettled` instead, so that the
command can go on to its other pages. A batch that would be put off isn't vital, or replays of it could use up a solo ledger's allowance.

## Legs

With one unit each of a and b, the legs "a or b" and "a" were refused, because legs were taken in order. Trying the other options isn't
enough: "one of a" followed by "unit 0 of a" has no options, and failed too. So the search also orders the wants within a combination:
listed units, then `same_units`, then plain counts. Only the middle step has choices. It is list colouring, which is hard in general, but
units that are open to the same legs are alike, and trying one of each kind makes the usual cases linear. Two parties of 16 for 31 rooms
would otherwise try 300 million splits.

The search runs only after the plain order has failed, so no bundle that 0.1.0 accepted gets other units. A property test compares it with
brute force on small pools. Eight legs that each take any of seven single units exhaust its budget, and are refused as `too_complex`.
