# An account that was read with overlap had two heights

**Found** by a model that read the code. It was not seen on real processes.

**How it showed.** A validator gave an account's units as of the assured block, and its cap and suspension as of the last block that their ledger had decided. The units could then exceed a cap that the same block had raised.

**Cause and fix.** The read didn't ask `reads/counted.rs` for its side's block. Now it does, at no cost.

**Test.** `an_account_is_read_at_one_height_with_overlap` in `crates/inventory/tests/inventory/counting.rs`.
