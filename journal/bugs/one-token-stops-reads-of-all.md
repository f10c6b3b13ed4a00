# One ledger's trouble stopped a client's reads of all partitions

**Found** by a model that tested 0.4.0. After a dark ledger, a removal or a recovery, `local` lookups, feeds and checks failed for good. A lookup could also make the client forget the tokens of every partition, so that its reads went back.

**Cause.** A client cites all that it has seen, and a cited partition is indispensable. A token of many partitions was kept under each, and only the recovered partition's copy was rewritten.

**Fix.** Such a read is asked again as `latest`, which includes as much and needs no token, and no token is forgotten. A followed feed of all partitions goes by its cursor, in the clients and in `chimera feed`. After a loss every kept token names only its own place.

**Test.** The last two of `client/tests/client/tokens.rs`.

**Cost.** While the trouble lasts, these reads take a failed attempt and a barrier.
