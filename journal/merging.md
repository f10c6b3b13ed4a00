# Merging after solo work

**Problem.** After a ledger has worked solo, the chains of a partition have parted, and some joint blocks are on one chain
only. The starting design had closing blocks, a recorded verdict with a proof for every joint block, and cancellations
whose units stayed locked until their verdict was recorded.

**Options.** These were weighed on paper; only the last was built, so there are no figures for the others.

1. *As designed.* Three extra mechanisms. The deferred release has a visible cost too: a client that cancels the last room
   and books it again at once would be refused until the verdict is in a later block.
2. *Seal and reopen.* A ledger seals its side for good and the partition starts afresh. It needs no merge block, but bookings
   and idempotency keys must outlive the instance, so the new one has to import the old one's book, which is known only when
   every ledger has sealed. That import is a merge under another name, plus a new partition identity in every certificate,
   token and channel.
3. *An empty merge whose child voids.* A merge names each ledger's highest polka as its parent and changes nothing. Its joint
   child is allowed only once every ledger has decided the merge. At that point every chain below is decided, so the verdict on
   all pending blocks is one number, the length of the shared prefix, which every replica computes alone.

**Choice.** The third. No closing blocks, no proofs in blocks, no void records. Voided blocks are always a suffix, so undoing
them newest first is exact, and a booking may reuse a cancelled unit at once. Only moves and withdrawals, which stand whatever
happens, must avoid units freed by unsettled blocks.

**What it costs.** With three ledgers, a block that two live ledgers disagree on stays pending until the third returns, although
it is already known to be void.

**Wrong guesses.**
- I first let the merge itself void. One ledger can decide a merge while another drops it, and then the verdict rests on a parent
  that was never decided.
- I first pruned at any committed block. A merge that only one ledger kept can have its other parent below such a block, and a
  replica that had pruned could never execute it. The root now moves only to a block that all ledgers decided in one joint ballot,
  and validators refuse to build on a merge that a later polka has passed over.
- The first wording of the voiding rule took the shared prefix by height. The model review found a schedule with two merges in which
  a side kept a block that its partner never had. It is now the common ancestor in the tree of joint blocks.
