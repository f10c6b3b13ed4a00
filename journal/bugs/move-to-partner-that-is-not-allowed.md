# A move between shared partitions ignored whom the ledger allows

**Found** on real processes, by models that tested 0.4.0 (`move-before-allow-bars-partner-for-good`, `committed-move-never-arrives`).

**How it showed.** A move toward a partner that the ledger had left was `committed`, but its units stayed on the base chain. One toward a partner that it had yet to allow opened a side that no validator could begin. Once that set had retired, the two ledgers could never deal.

**Cause.** The source certifies such a move, and only the base chain knows the partners. That then opened the side regardless, so that the move could be answered.

**Fix.** The gateway asks its copy of the base chain first. A refusal waits for a read barrier, and for the source to confirm that the key is unused, so a repeat still gets its outcome. Under rules 5 a base chain opens no side with a ledger that it has never allowed.

My first version let a repeat pass unchecked while an earlier attempt was under way, since that may yet take effect. A tester sent both at once, and the repeat moved the units. Such a repeat is now checked too, and answered `pending` in place of the error.

**Not mended.** A side that 0.4.0 opened in this way still needs the set of its opening. If that has retired, the combination stays barred. Giving the side the epoch of the later consent was considered and left: validators compare charters with undecided state and read openings from decided state, so some could begin the old opening and others the new.

**Cost.** Each move between shared partitions visits the base chain's thread. A leaving at another gateway can overtake the check, and the units then go home as if the move had come first.

**Tests.** `a_move_between_siblings_is_refused_unless_the_ledger_allows_the_destinations_partners` and `a_move_from_a_sibling_opens_no_side_with_a_ledger_that_the_base_chain_has_never_allowed`.

The script `early-move-of-0.4.0-bars-partner` shows what isn't mended.
