# Commands did less, or more, than they were given

**Found by** two models that tested the operator's commands. The last row was found by reading the code for the same mistake.

| How it showed | Cause | Fix |
|---|---|---|
| `revoke --prefix` left the bookings on retired pools. | No search listed retired pools. | A search takes `retired`. |
| `withdraw --same-units` left 805,700 units on sale. | It sent one operation. | It goes on until one comes back short. |
| `revoke` of 1,300 names closed them and failed. | Listed names were never split. | They are split if they don't fit. |
| A dry run found a misspelt pool, and `withdraw` passed over one. | Names were never looked up. | They are, and the command exits with 3. |
| `account remove` of a misspelt name committed. | Setting no keys creates the account. | The command reads the account first, and under rules 3 the chain refuses it. |
| `revoke --list FILE` would close and revoke every pool of the ledger. | It took the flags of `close` and ignored that one, which left an empty pattern. | It has no such flag, and only a given pattern is searched for. |

**Cost.** A few reads of the base chain for each command. `revoke` by a pattern needs a gateway of this release.

**Test.** `a_selection_is_carried_out_whole_and_no_further` in `crates/chimera/tests/completion.rs`.
