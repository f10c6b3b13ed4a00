# Holds with one deadline used up a plan's guesses

**Found by** a model that tested the search for the operations of bare certificates. It was never released.

**How it showed.** After sixty held replacements that one deadline had cut short, a plain replacement's operation wasn't found, so its original came back `revoked`. Alone, a held replacement of two legs on one ledger wasn't found either.

**Cause.** A shared expiry counted as a clue in the cheap round, which made that round quadratic. And a hold has its own expiry, so it was first tried as its own original, with every length.

**Fix.** That clue has a later round, and no booking is tried as its own original. It costs nothing.

**Tests.** The script of this name, also with `--alone`, and `a_replacement_of_several_legs_is_not_tried_as_its_own_original` in `crates/inventory/tests/inventory/guessing.rs`.
