# A long key left a withdrawal half done

**Found by** a model testing the fixes for 0.4.0.

**How it showed.** Under a key of 64 bytes, a large `withdraw` stopped after its first operation at every repeat, and `move --all` couldn't begin.

**Cause.** Further operations appended a number to the key, which made it too long.

**Fix.** One function makes all such keys, and puts a digest in place of a key that leaves no room. Keys that did fit are unchanged, so a command of an earlier release can still be repeated.

**Test.** `the_rounds_of_a_withdrawal_have_valid_keys_of_their_own_whatever_its_key`. The fix cost nothing.
