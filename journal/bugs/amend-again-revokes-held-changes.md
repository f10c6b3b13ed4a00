# A repeated `amend` revoked held replacements

A model testing 0.4.0 found it. `chimera amend TRAIN --waive` left one hold, and said to repeat the command. The repeat amended every leg again, which revoked the replacements that passengers had held under the waiver.

The command took every listed leg, and only a leg that has moved leaves the list. It now passes over a leg that has the mark, or has been waived. An operator's list says the latter in `waived_legs`. With `--keep-open` and a new pool that is selected too, nothing shows that a leg has moved, so that is refused.

The first attempt listed the legs that still had a deadline. Its test passed and the script didn't: a gateway with only an operator's key is never told deadlines, so it waived nothing. Letting execution skip an amendment that changes nothing was not tried, since it changes what every committed `amend` promises to the feeds.

Two cases are left, and are known issues. A repeat marks again a leg whose mark was lifted in between, and waives again a leg that a confirmed replacement has kept.

`amend` also counted every error as pending, and exited with 4 for a final `unauthorized`. That is now 1.

The tests are in `chimera/tests/service/amending.rs`. The cost is one more look at each listed booking's records, and one field in the API.
