# Pruned nights barred every `amend` by pattern

- **Found by** a tester (a model). 0.4.0 didn't have it.
- **How it showed.** The base chain had pruned past nights that a shared partition still had. `amend --prefix` and `revoke --dry-run` then exited with 3, for "128 unknown pools".
- **Cause.** A pattern had been made to match such pools, so that a revocation reaches their bundles. Two checks for mistyped names then asked the base chain about them, and about their new names.
- **Fix.** A selection's names are checked once, by the selection. `--to` is checked for the selected pools that are on sale, which shows any mistyped text. If there are none, it is checked for the retired ones.
- **Test.** `past_nights_that_only_the_base_chain_has_pruned_bar_no_pattern` in `chimera/tests/service/amending.rs`.
- **Cost.** One or two more searches. A leg on a retired night whose new pool doesn't exist is now left and listed, where it stopped the command.
