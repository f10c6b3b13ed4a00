# A ledger lost its old handovers with its old validators

**Found.** A model that tested the operators' tools, and wrote none of the code, found it on 2027-01-07.

**How it showed.** All of a ledger's validators were replaced by ones that started from a checkpoint, and `status --retired` let the old ones go. After that no gateway or command could start from the genesis,
and no old certificate could be verified.

**Cause.** A newcomer asked only the present validators for old handovers, and they were all newcomers. The command didn't look at handovers at all.

**Fix.** When a few of the present validators can't help, a process asks everyone in the sets that it has, newest first. Validators say in a roll call whether they have all of the ledger's handovers, and a key
retires only once a quorum has them in every partition.

**Cost.** A key retires later, by as long as the copying takes. A process whose handovers nobody has spends up to 1.5 s on each former validator in each attempt, beside its partition's thread.

**Test.** `an_old_key_stays_until_newcomers_have_copied_the_handovers_before_their_checkpoint` in `chimera/tests/service/handovers.rs`.
