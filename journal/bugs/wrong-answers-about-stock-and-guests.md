# Six wrong answers about stock and guests

Each was found by running 0.5.0 as a hotel would. None lost a booking, and each told the operator something false.

## A repeated import undid later rules

An import sent its rules under new keys at every run, and then said "already there". A cap of 1 went back to 8.

- **Keys that follow from the file**, as the stock has, make only the very same chunk of pools a repeat. One new row changes its chunk, and the other pools of that chunk would still lose their rules. A file that goes from A to B and back would be ignored in silence.
- **A key for each pool** is exact, but makes 256 times as many operations, and keeps a key for each pool.
- **Chosen:** read the pools' rules, at one search for 256 pools. Rules come with new units, as the manual always said. Where a file adds nothing, nobody can tell whether it or the ledger is newer, so the row is an error, like one with withdrawn units. `--set-rules` says that the file is. The cost is that whoever edits a file only to change rules now needs that flag.

## A no-break space stocked rooms twice

- **Rewriting names** moves the bug: a pool that has the odd spelling already would get a plain twin.
- **Refusing odd characters** bars Japanese, French and Persian names, and misses dashes and quote marks.
- **Unicode's table of confusables** takes 0 for O and 1 for l, which are different seats.
- **Chosen:** compare a new name's *look* with those of the file and the ledger. The search skips every beginning that looks like no new name's, so it reads at most the catalog. The API's `stock` still takes any name, since programs don't paste.

About 190 variants of an inventory, a network and a table of round trips, saved as people and spreadsheets do, gave the same result or an error with its row. The two that only changed a space or added a control character were this bug.

## A held change looked like a second sale

Operators' gateways already had the link between the two bookings, and no read showed it. The link is the record right after the hold, so `replaces` costs one look, and only for holds. It ends with the confirmation: on a later cancellation it would say that the room stays with the original.

## `sold_out` while rooms were on sale

A withdrawal, a move and an amendment act in one partition. Making a withdrawal pull would let it take the units that a booking has just pulled, and a count would need several operations under one key. The commands say where the free units are instead, also when a withdrawal succeeds in part, which was the worse case.

## A dead partner hid the guests

A `latest` list needs every ledger. `overlap` would count bundles that may be void. But no change commits without the pools' own ledger, so a `local` list that follows that ledger's `latest` count misses none, and shows the doubtful ones as `pending`. The command falls back on that after 3 s, where it failed after 34 s. `amend` still needs the partner.

## A guest in the house couldn't be moved

An amendment took all of a leg's pools anew, and a retired one can't be taken.

- **Dropping the past nights** needs no new rule, but the feed would call them released, and the bill would lose them.
- **Always keeping retired pools** would leave passengers on a cancelled train whose pool was retired.
- **Chosen:** `keep` names the pools that stay. It uses a replacement's wire form for kept legs, from rules 6 on. The history checker and the simulator's workload don't know it yet, nor `from`.
