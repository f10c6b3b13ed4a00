# `ledger add` took a card whose key was destroyed

**Found.** A model that tested the operators' tools, and wrote none of the code, found it on 2027-01-07.

**How it showed.** The folder of the set-up still had two validators' first cards, although both had rotated their keys. No command objected, and the new ledger never started.

**Cause.** A card that was given went before the live one, and nothing compared it with the ledgers' past.

**Fix.** `ledger add` and `directory approve` refuse a newcomer's card that is in no present set, if its key is in any set of a base chain that the gateway follows. Every ledger approves through its own gateway,
so each ledger's past is searched at least once. Taking the live card in silence would give the ledger a key that its operator hasn't seen.

**Cost.** Both commands read the base chains' handovers when the new ledger has a card of its own.

**Test.** `a_proposal_that_can_never_pass_keeps_no_key_and_none_can_bring_a_retired_one_back` in `chimera/tests/service/retiring.rs`.
