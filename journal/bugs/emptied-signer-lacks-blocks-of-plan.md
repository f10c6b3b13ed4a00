# An emptied validator wouldn't sign a plan that goes back beyond changes made in an outage

**Found by** a tester (a model), with `emptied-signer-lacks-blocks-of-plan`.

**How it showed.** `recover sign` said that the plan keeps height 12, and this validator height 2. After a restart it signed.

**Cause.** It had all twelve blocks, on the partner's word. Its own ledger's decisions were a retired set's, which count only on the way to a handover. A signer takes the plan's word for that way, but did so only if it lacked the plan's last block. My first guesses were the order of quorums and a stalled fetch, and printing the tree ruled both out.

**Fix.** It takes the plan's word in either case.

**Cost.** None.

**Test.** `an_emptied_validator_signs_a_plan_whose_blocks_it_has_only_on_the_partners_word` in `chimera/tests/service/recovery/partners.rs`.
