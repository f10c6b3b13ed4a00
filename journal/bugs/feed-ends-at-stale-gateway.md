# `feed` could end early at a gateway that was behind

**Suspected** on 2027-01-08 by a model that tested the commands, and confirmed with a mock gateway.

**Cause.** Later pages are `local` reads, and relied on the token that the client attaches. The client drops that once no gateway reaches it, so an older replica's last page ended the command with exit code 0.

**Fix.** The first page's token goes in `after`, where it is never dropped.

**Cost.** The command fails, and names its cursor, if no gateway catches up in time.

**Test.** `a_feed_does_not_end_on_the_word_of_a_gateway_that_is_behind` in `crates/chimera/tests/failover.rs`.
