# An account's follower became a validator's source of blocks

**Found by** a model's reading of the code. It was shown in a unit test, and not on processes.

**Cause.** A replica asks first whoever last showed it a new quorum. A follower can do that, and has no blocks. Each question to it cost a timeout, and an account can make ever new followers.

**Fix.** Only a validator counts as such a hint.

**Cost.** None.

**Test.** `a_follower_that_shows_a_quorum_is_not_asked_for_its_blocks` in `consensus/src/sync/fetcher.rs`.
