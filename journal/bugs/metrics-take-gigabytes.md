# Requests without a token took gigabytes

**Found** on real processes, by a model testing 0.4.0.

**How it showed.** 14,336 requests for `/metrics` made a validator with 127 partitions grow by over 2 GiB.

**Cause.** Each gathered its own report from every partition, and was charged 4 KiB.

**Fix.** One gathering runs at a time, and all requests that have come meanwhile share the next. It outlives a client that hangs up. `/readyz`, `/v1/status`, `/v1/checkpoint` and an archive's routes do the same. An archive had no limit on its connections at all, and now has the others'. The same requests made the validator grow by 20 MiB.

**Cost.** A request may wait for one earlier gathering. No answer is older than its request.

**Test.** The test in `gateway/src/http/coalesced.rs`.
