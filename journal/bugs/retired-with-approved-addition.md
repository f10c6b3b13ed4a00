# `status --retired` misjudged additions that were approved and not installed

**Found.** A model that tested the operators' tools, and wrote none of the code, found it on 2027-01-07. The second case was already in the manual.

**How it showed.** It let go of keys that an approved ledger had to start with, so that ledger never started, and no later addition could get its approval. And a partition that one ledger
had approved, and its partner never could, kept every key from retiring.

**Cause.** The only trace of an approval that a gateway saw was the closed channel to a shared partition. A new ledger leaves none, and a channel says nothing of whether the proposal can still pass.

**Fix.** Validators say in a roll call what their base chain approved last (`node/src/particulars.rs`), and the status has what a quorum says. A key stays unless the addition is known not to need it,
or can never pass because a ledger that hasn't approved it has left the set that it names. The chain has those sets only for a partition that it would share. For any other addition it has a hash, so the
command asks for the file (`--proposal`). A channel used to keep the partners of a proposal that was given up, and under rules 3 it doesn't.

**What was weighed.** A command that withdraws an approval would be no evidence, since the certificate stays valid. Letting keys go until every ledger has approved is unsafe, since the last approval can come later.
Extracts could carry the approval, but only under rules 3.

**Cost.** A roll call has one more small message from each validator. `--retired` doesn't agree until the node and a quorum run this release.

**Tests.** Those that name a proposal or an approval in `chimera/tests/service/retiring.rs`, and `a_proposal_that_was_given_up_says_nothing_of_the_next` in `inventory`.
