# A pattern that matched nothing succeeded

- **Found by:** a tester (a model).
- **How it showed:** `close`, `reopen` and `rules` exited with 0 for a mistyped pattern.
- **Cause:** Only `revoke` and `amend` checked for an empty selection.
- **Fix:** All five share the check. `retire` has none, since its repeat rightly matches nothing.
- **Test:** `a_pattern_that_matches_nothing_exits_with_3`.
- **Cost:** A script that counts on exit code 0 there gets 3.
