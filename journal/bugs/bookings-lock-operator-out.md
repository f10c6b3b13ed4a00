# Bookings locked an operator out

**Found by** a tester (a model), with `bookings-lock-operator-out`.

**How it showed.** An account booked every other unit of 8,463 large pools. The ledger could then neither move a unit home nor suspend
the account, which booked on.

**Cause.** A side's 4 GiB bound what a ledger can make its partners store. Each run of free units counted 16 bytes toward it, whoever had
split that run. At the bound all of the ledger's own business had no effect, and bookings aren't its business. Pulls could fill a side too,
with their keys and with the runs that they split.

| Option | Against |
|---|---|
| Put off bookings near the bound | A fixed limit on sales. |
| Count no runs | A faulty operator could scatter its own units, and hold six times the bound. |
| Let moves and suspensions through a full side | Each move stores a key for ever, and a suspension waits behind all earlier transfers. |
| Count the runs that bookings have made | New state in every snapshot, which merges must undo. |
| Add 16 bytes for each unit that an account has ever held at once | It is generous, since most bookings split nothing. |

**Fix.** The last, under rules 3 (`executor/room.rs`). Snapshots have that number already, for the account's own room. The operator's
bound grows by twice as much as the one for stock, which may have used the first share. Pulls end at seven eighths of the bound.

**Cost.** A faulty ledger can make others hold 32 bytes more for each such unit. The account's room grows by 1,024 for it anyway.

**What is left.** A side that is full under rules 2 takes no import, and so not its ledger's consent to rules 3 either, until bookings are
cancelled. Stock that waits at 3 GiB still holds up a later suspension, which answers `pending`.

**Tests.** `scattered_bookings_take_nothing_of_the_operators_room` and `pulls_end_before_the_side_is_full`, in
`inventory/tests/inventory/room.rs`, with a bound of 40,000 bytes. Both fail under rules 2.
