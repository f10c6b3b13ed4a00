# A new gateway turned a repeat away for want of overlap

A tester (a model) repeated a committed bundle at a gateway that had just started, after one ledger had moved to a validator of its own. The first answer was that overlap is lacking, and the next was the certificate.

It was a regression of the check that keeps a first booking from opening a side in vain. That judged the newest sets while the base chains had yet to show that the partition was in use. It now judges only at base chains that have caught up, and only if some member hasn't told the partition of the account.

It costs nothing. The tester's script failed at 8 of 8 new gateways before, and at 0 of 16 after. It is a race with the catching up, and has no test in Rust.
