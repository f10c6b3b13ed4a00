# `revoke` advised a repeat that could never succeed

**Found by** a model that tested upgrades. It came with [an earlier fix](pruned-revocation-ends-standing-bundle.md), and was never released.

**How it showed.** A pattern matched a retired night that 0.4.0 had revoked for the same reason. The command revoked the other pools and exited with 3, named no pool, and said to repeat it with its key.

**Cause.** The command gave one advice for every failure, although a refusal is final for its key.

**Fix.** It names the pools whose revocation is refused, and says that a retired one needs another reason. The refusal stays, since nothing tells it from a repeat.

**Test.** The script `revoke-prefix-with-old-reason-never-finishes`, which needs the program of 0.4.0.
