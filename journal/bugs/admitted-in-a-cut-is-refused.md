# An account that a ledger had admitted in a cut was refused

**Found by** a tester (a model), with `admitted-in-a-cut-is-refused`, in the fixes of [two](admitted-account-called-unauthorized.md) [earlier bugs](new-account-refused-as-sold-out.md).

**How it showed.** Rail admitted an account again while it was cut off from the hotel. On the hotel's side its bundles got `unauthorized`, and a room of a shared pool a final `sold_out`, with 100 units free in hotel+rail.

**Cause.** The gateway took any ledger's quorum for a denial. But a ledger admits by itself, so a partner's quorum needn't have heard of it.

**Fix.** A denial now rests on the ledger that lacks the admission.

- A validator's answer to an appeal names the ledgers that lack it, and only a ledger's own quorum can deny for it. That the ledgers have no key in common takes a quorum of each, with no solo blocks left to merge.
- A gateway may have no connection to the partner that closes a partition to it. So each validator that it asks makes a linearizable read in that partition, and confirms the closure by the ledgers that have answered. Only that lets a booking be refused for lack of units.

Counting an account's units in a closed partition still takes only the own ledger's quorum, since nobody can book there without it.

**Cost.** While the ledger that keeps an account out is dark, nobody can tell whether it still does. The account's writes in that partition get `partition_unavailable` in place of `unauthorized`.
A booking of a shared pool that its other partitions can't serve stays `pending`, [unless the closed partition has no free units](dark-partner-bars-sold-out.md). Bookings that can be served, and other pools, are unaffected.
Outside outages such a refusal takes one more round trip among the validators. Two unreleased messages of the roll call have changed, and nothing that is stored.

**Tests.** `no_ledger_denies_what_its_partner_may_have_admitted_in_a_cut` and `a_partition_is_not_closed_to_an_account_that_the_partner_may_have_admitted_in_a_cut`, in `crates/gateway/tests/api/admissions.rs`.
