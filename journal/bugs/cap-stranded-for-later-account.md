# Part of a later account's cap was out of reach once a partner had removed it

**Found by** a tester (a model), with `cap-stranded-for-later-account`. The earlier fix, `cap-out-of-reach-after-removal.md`, had helped only the genesis's accounts.

**How it showed.** Under a cap of 4 the account got 2 rooms, and the third stayed `pending`.

**Cause.** The base chain recalls a sealed account's quota by its alias. A partition in which it had been revealed kept its share by name, and couldn't tell whose alias that was.

**Fix.** Under rules 3 a partition notes whose key has opened a seal. The base chain sends the seal ahead of a recall, since older rules have noted nothing.

**Cost.** About 500 bytes for each partition with each pull that recalls, and a key for each revealed account in a snapshot.

**Test.** `a_later_account_that_a_third_ledger_has_removed_can_use_all_of_its_cap_whichever_rules_revealed_it` in `inventory/tests/inventory/capping.rs`.

**Still open.** The same tester showed that nobody counts such an account's units there (`capped-option-hangs-after-removal`). A booking that passes its cap only with those stays `pending`, and tries no other option. A recall could bring a count home,
but holds expire, so a refusal may rest only on a count from after its request. That needs dated counts in the base chain's state and in its answers to pulls, and was only sketched. The next test in that file is expected to fail.
