# The verifier passed an added field, and ignored an account

**Found by** a model testing 0.4.0.

**How it showed.** A certified `sold_out` passed with `options` added to it. An operator's `attest` passed with `--account` naming somebody else.

**Cause.** The pattern of barred fields ended with `..`, so a new field was allowed unless somebody thought of it. The account was skipped for every operator's operation, which only a client's `send` needs.

**Fix.** The pattern names every field, so a new one doesn't compile until it is placed. An operator's operation must name the expected account, and `send` expects none for it. An offline check that gives an account for an operation which has none now fails.

**Test.** `an_operators_statement_passes_only_for_its_account_and_with_nothing_added` in `inventory/tests/inventory/statements.rs`.
