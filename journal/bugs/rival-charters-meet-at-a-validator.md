# Two charters with one number met at a validator, and stranded units

**Found** on real processes, by models that tested 0.4.0 (`strangers-charter-ends-partition`, `neighbours-charter-strands-units`).

**How it showed.** A ledger allowed a partner whose number its validators already knew from another ledger, or took on such validators. Both commands succeeded. The partition with that partner then had no quorum, and its units could not come home.

**Cause.** A process gives each name and number one meaning, first come, and passes over a side whose charter differs. Nothing asked the validators before the ledger came to depend on them.

**Fix.** The operator's gateway asks the validators, on the base chain, which of the ledger's charters clash with their own tables. It refuses `allow_partners` and `set_validators` unless one quorum can take all of them. A minority can't bar a partner. The same question finds a newcomer whose `node.partitions` omits an opened partition.

**Not built: a table for each base chain.** Only that would let one validator serve both ledgers. Lineages, file names, the router and the status all go by number or name, so it is a redesign. Without it, these remain:

- Another ledger's consent can land between the question and the moment at which the validators take the charter on.
- A validator that loses its disk takes whichever charter it meets first.
- A partition that has already lost its quorum in this way stays stuck.

**Cost.** A consent to a new charter takes a read barrier and a call to the validators, and gets `partition_unavailable` rather than `pending` while too few answer. A validator answers only the operator's key, but one that has yet to join can't know the present key. So between naming a ledger in its config and joining it, it tells anybody whether a name or number is taken.

**Tests.** `chimera/tests/service/hindrances.rs`, and `one_quorum_must_take_the_new_charter_and_all_earlier_ones_that_had_one`.

The script `rival-consents-stop-partition` shows the race that remains.
