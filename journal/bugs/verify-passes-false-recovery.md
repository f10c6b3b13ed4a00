# A verified outcome's token could claim false recoveries

- **Found by** a tester (a model), with a mock gateway. The client's next `local` read got `cursor_pruned` once.
- **Cause.** Nothing in a block named a chain's recoveries, so no certificate proved that part of a token.
- **Fix.** From rules 6 on a leaf has format 3, which ends with the recoveries of its scope's chains. The certificate carries them, and the verifier demands the same of the token. The gateway now takes the token from the leaf, and not from its own replica.
- **Cost.** One byte in each leaf, and eight more after a recovery.

| Design | Why not |
|---|---|
| Refuse a token with more recoveries than the certificate has epochs. | It helps only until the first change of validators. |
| Let a chain that was never cut ignore such a token. | It helps only until the first recovery. |
| Ask again with the certificate, and believe that. | Rival recoveries' certificates are told apart by clocks, so a true loss could go untold. |
| Put the recoveries into the header. | A header's shape never changes, and each ledger's own business has other recoveries than a bundle. |
| Use format 3 only after a recovery. | A leaf of format 2 could then be an old one, whose token may name any. The lie would pass on every chain that was never cut. |

A side's opening in a later epoch counts as a recovery, and was recorded only at the end of its block. That block can have leaves, so both now ask `beginning_with`.

**What stays the gateway's word.** The recoveries in the token of an older certificate, of a read, and of the place where a move arrived. A faulty gateway can also answer `cursor_pruned` itself.

**Tests.** The vectors of format 3, which all three clients run, and `a_certificate_proves_the_recoveries_of_its_own_chains`.
