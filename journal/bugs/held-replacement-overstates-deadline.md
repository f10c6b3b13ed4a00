# A hold that was certified for ten minutes ended after seconds

**How it showed.** A hold of 8 s got a held replacement of ten minutes. A shop took the payment on the strength of that, and the confirmation was refused as `expired`.

**Cause.** A held replacement ends with its original, but its `expires_ms` took no account of that. Reading the code showed a second way: once a permanent original was past its `cancel_until_ms`, the confirmation was refused too.

**Fix.** Under rules 4 its `expires_ms` is the earliest of the three. It stays so if the original hold is confirmed afterwards, since a certified deadline shouldn't move.

**What was not chosen.** Letting the replacement outlive its original would turn it into a plain hold that nobody asked for. Refusing it would fail every shop that uses one `hold_ms` for both.

**A third way.** Confirming the original hold made its `cancel_until_ms` bind, which then refused the open replacement early. That deadline now bars no such confirmation before the original would have expired.
The supplier loses nothing, since the client could have left the original held for as long. Shortening every hold's replacement to that deadline would have barred any change of a hold on a fare that can't be cancelled. That was wrong, and [rules 5 undo it](confirmed-booking-is-replaced-after-deadline.md).

**After an upgrade from rules 2.** Until the first joint block, a gateway has a replacement's own deadline for its units. If one ledger let the original lapse in that time, the gateway showed that ledger's units as free and the other's as booked.
Such a gateway now shows all held units as `pending` once any hold has lapsed. Validators, and reads of the booking, were right.

**Tests.** The last three in `inventory/tests/inventory/replacing.rs`, and `no_gateway_shows_half_of_such_a_replacement_if_it_lapses_before_the_first_merge` in `privacy.rs`.
