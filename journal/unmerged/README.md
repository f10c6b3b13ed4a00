# Fixes that await a full run of CI

None of these is in the product. Apply each series with `git am -3`, run all of CI, and delete it here. Models wrote them, and no outside tester has run them.

## 1. Verifiers, openings, recovery and backups

These scripts held: history-fails-verify-after-opening, partners-commands-fail-after-joining, refused-write-opens-side, dropped-leaving-makes-booking-unauthorized, installed-addition-undoes-leaving, opening-bars-open-proposal, gateways-stuck-after-recovery-and-pruning, new-gateway-never-follows-partners-partition, attested-bundle-is-not-restored, replaced-booking-stands-again, copy-passes-emptied-partition, backup-passes-damaged-partners-handover and stop-agrees-at-rotated-validator.

- Its last commit updates the known issues and the changelog, but not for the recovery and backup fixes. It conflicts with today's list. It also deletes the only tests of the new gateway's race, the pull after a dropped leaving, partners' writes and the history command, so write those first.
- The service tests and the simulator have not run with the recovery fix. A restored booking can now have no hold on one ledger, whose feed, statements and pruning are untested.
- A folder that keeps only `owner.toml` still passes a backup. A test in `node/tests/backups.rs` changed, and needs an independent check. The new assertion in `retiring.rs` was not seen to fail.
- Leads from reading: `asks_beyond_limit` may keep a booking pending if its plan asks for too much, `objection` may be wrong just after a suspension is lifted, and `validators history` only warns of a partition that it leaves out.

## 2. Console, commands and examples

These held: documented-forms-are-invalid, both checkout scripts and both prefix-token scripts. Eight new browser tests fail without it. The new Rust and Python tests were not seen to fail, and neither `clients/check` nor `tests/commands.rs` ran.

- A prefix token may now read its own pools' moves in a feed, whose cursor shows the operator's count of records. That needs a tester.
- The changelog must say that `close`, `reopen` and `rules` exit with 3 if nothing matches, and that `/v1/me` has `writes` and `prefix`.
- Still open: `search --same-units` counts one partition's units of shared pools, Find explains a revoked leg only from pages that it has read, and *Give up* as a cut begins is untested.

## 3. Pulls

These held once each: sold-out-stay-is-pending-for-good, suspended-booking-stays-pending, old-pool-shared-later-stays-pending, amend-hangs-after-account-is-removed, pending-pull-is-overloaded, repeated-amendment-stays-pending, pulls-rob-each-other and rush-bars-free-seats. Three have no test, and the new unit tests were not seen to fail.

The attempt at shared-rush-gets-no-answers failed, with 5,995 outcomes of 48,000. Only 2 of 40 unrelated bookings committed, which **may be worse than before**. `review` scans all tasks at each block.

## 4. The solo quota

The scripts on rule changes and first bookings in an outage held, before a last narrowing. stocking-unused-partition-stalls passes although its cause remains. The tests of `chimera` and `node` did not run, and a test in `quota.rs` changed.

**Its second commit weakens the guarantees**: a hushed side's reads show old rules and closures, and revocations can wait for the merge. Mend that before merging it. Holding back retirements too failed in the simulator. `FORMAT.md` lacks the new items.

Leads from reading: `call_home` may lose closures, a stale side puts off confirms while holds expire, and the change of what is essential has no flag of the rules.

## Untried ideas

- steps-resell-half-proven-room: step 4's reopening probably lifts the closure of `Item::Overruled`.
- A redelivered revocation that misses a moved leg needs the order's time, from the base chain's record (`must_wait`).
- upgrade-forgets-revocations-key: `Selected::apply` must learn whether the bare key is used, without acting.
- `cancel` beside a dark partition: fail in `home_of` if a partition is unread.
- operator-reads-ended-leg-as-booked: use `revoked_legs` in `read_legs`.
- revocation-misses-booking-after-pruning: `known_pools` ignores tombstones.
- confirmed-booking-is-replaced-after-deadline: refuse the confirmation while the replacement outlasts the deadline. An existing test demands today's behaviour.
- `min_nights`: `Side::retire` erases the policy that `unmet_minimum` reads.
- cap-refuses-amendment-within-it: feed `Gains` from a block's effects.
- permit-opens-another-ledger: sign the ledger in the permit, and check the key against that ledger.
