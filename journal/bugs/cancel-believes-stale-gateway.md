# A cancel in the wrong partition exited with 0 while the booking stood

**Found** on 2027-01-08 by a model that tested the commands, and had written none of the code.

**How it showed.** With the first of two gateways cut off, or with the account removed by one of the booking's ledgers, the command said that there was no booking. With the first gateway paused, it exited with 4 on every repeat.

**Cause.** The look into the other partitions dropped each read after 3 s, before the client's 12 s attempt could fail over. It then took a `local` read's `unknown`, or an `unauthorized`, for proof that the booking didn't stand.

**Fix.** Each partition gets one `latest` read with `overlap`, which needs only one ledger's quorum. Its `wait_ms` is short, and the client repeats it at the next gateway as usual. Any failure gives exit code 4 with its reason.
A cancel whose booking had ended in the named partition looks for 6 s, and then exits with 0 and a note, as the first cancel did without looking. Otherwise one dark ledger would fail every repeat. That replaces the exception for
partitions that the gateway doesn't follow.

**Cost.** While any ledger is dark, a cancel of a booking that stands nowhere takes its whole `--timeout` and exits with 4. So does one whose booking is on the dark ledger's base chain, which a `local` read used to name.

**Tests.** The two `a_cancel_*` tests in `crates/chimera/tests/failover.rs`.
