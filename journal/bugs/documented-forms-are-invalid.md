# Two documented requests were invalid

- **Found by:** a tester (a model).
- **How it showed:** `null` didn't lift `shared` or `stop_sell`, and a search with only `containing` was refused.
- **Cause:** Rules were read as their field's type, and only a `prefix` made a search a scan.
- **Fix:** `null` gives any rule its default. `Search::beginning` takes a missing prefix as empty.
- **Test:** `null_lifts_any_rule` and `containing_needs_no_prefix_and_takes_no_pools` in `crates/ops`.
- **Cost:** None.
