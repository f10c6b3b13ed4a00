# Nobody asked for the base sets that an opened partition needed

**Found** on real processes, by models testing 0.4.0.

**How it showed.** After a partner had changed its validators, an operator's commands couldn't verify outcomes of their opened partition. `verify --fetch` of an old certificate passed there only once. And a gateway whose checkpoint was later than a side's opening was ready, but never followed that partition.

**Cause.** A process learned a base chain's sets only up to an opening's, and only forward. The route for one step didn't look at those sets at all.

**Fix.** A gateway whose side has got further than the base chain that it knows asks the partition's validators, of every ledger, until it has those handovers. For an opening before its checkpoint, a process asks for the steps that lead back, and checks them by their hashes. It keeps only the set, since the hashes don't cover a step's signatures, and a faulty peer's could otherwise be passed on to clients.

**Still so.** Validators don't ask for later sets. After a recovery a side can have a handover that its base chain has dropped, and a validator must not learn that back.

**Cost.** Three new messages. An operator's gateway has a partner's change about one timeout after its side does.

**Test.** The last two in `consensus/tests/scenarios/openings.rs`, and `an_operators_gateway_serves_each_step_of_a_partners_base_chain` in `chimera/tests/service/charters.rs`.
