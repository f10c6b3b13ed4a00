# Two ledgers that both replaced their validators in a cut never found each other

**Found.** A model that tested partitions, and wrote none of the code, found it on 2027-01-07.

**How it showed.** Each side stopped its old validators once `status --retired` agreed. After the cut each dialled only the other's stopped validators, and the shared partition stayed solo for good.

**Cause.** The command asked nothing about partners. Dialling was not at fault: once every address that the other side knows is gone on both sides, nothing can bring them together.

**Fix.** The status finds the last set that a partition's committed blocks show, which every partner has. Unless members of that set still hold over a third of the present weight, so that one is correct,
the keys from that set on are needed. Each old validator tells a partner of the handover that removed it, and so leads on to the next.

**Cost.** A ledger that replaces two thirds of its weight while a partner is dark can't retire those keys until the partner is back. It can't know that a partner is gone for good, so that judgement is the operator's.

**Test.** `a_key_stays_while_a_partner_needs_it_to_find_its_successors` in `chimera/tests/service/retiring.rs`.
