# A hold that was certified for ten minutes ended after seconds

**How it showed.** A hold of 8 s got a held replacement of ten minutes. A shop took the payment on the strength of that, and the confirmation was refused as `expired`.

**Cause.** A held replacement ends with its original, but its `expires_ms` took no account of that. Reading the code showed a second way: once a permanent original was past its `cancel_until_ms`, the confirmation was refused too.

**Fix.** Under rules 4 its `expires_ms` is the earliest of the three. It stays so if the original hold is confirmed afterwards, since a certified deadline shouldn't move.

**What was not chosen.** Letting the replacement outlive its original would turn it into a plain hold that nobody asked for. Refusing it would fail every shop that uses one `hold_ms` for both.

**What remains.** A client that confirms the original hold while its replacement is open makes that one's `cancel_until_ms` bind, which a hold's doesn't.

**Tests.** The last two in `inventory/tests/inventory/replacing.rs`.
