# A verified outcome's token can claim false recoveries (open)

- **Found by** a tester (a model), with a mock gateway. The client's next `local` read got `cursor_pruned` once.
- **Cause.** No header names a chain's recoveries, so no certificate proves that part of a token.
- **Not fixed.** These were weighed, and none was built.

| Design | Why not |
|---|---|
| Refuse a token with more recoveries than the certificate has epochs. | It helps only until the first change of validators. |
| Let a chain that was never cut ignore such a token. | It helps only until the first recovery. |
| Ask again with the certificate, and believe that. | Rival recoveries' certificates are told apart by clocks, so a true loss could go untold. |
| Put the recoveries into the header. | It changes every certificate. |

A faulty gateway can cause the same one error by a read's token, or by answering so itself.

**Test.** The script `verify-passes-false-recovery`.
