# An account that had just been admitted was called unauthorized, or invalid

**Found** on real processes, by a model that sent requests just after the last `admit_account` was answered.

**How it showed.** For a fraction of a second, bookings and feeds got `unauthorized`, and a `latest` `read_account` got `invalid`. Clients retry neither.

**Cause.** A node gave those errors from its own state. There a new account is still sealed for a block or two, and the gateway of a removed one is sent no blocks, so it can't know that it was admitted again.

**Fix.** Such an error waits while the node asks the partition's validators, who recognize sealed admissions too (`gateway/src/service/appeals.rs`). It is given once a quorum has denied the admission, and becomes `behind` if a third affirms it.
Making the errors transient throughout would have had the clients of a removed account retry for ever.

**Cost.** A true error of these kinds takes a round trip and up to 250 ms more, and is `partition_unavailable` without a quorum. Before rules 3, and for `local` reads, nothing changes.

**Tests.** Both in `crates/gateway/tests/api/admissions.rs`.
