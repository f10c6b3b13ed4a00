# One validator could make a process report `shared_key` or `not_admitted`

**Found by** a model's reading of the code ([code-read-edges.md](../code-read-edges.md)).

**How it showed.** A stand-in for one of four validators told a real gateway that it had a twin, and the gateway reported that. The alert would page its operator, whom the manual tells to stop a process. A leader's word alone gave
`not_admitted` in the same way, which under rules 2 also makes a gateway pass over that partition's units.

**Cause.** Both came straight from one answer to a roll call.

**Fix.** One answer only makes the process call every validator. It reports either once a third of a ledger's weight says so, and a validator or an operator's gateway listens only to its own ledgers.

Proof of a twin was the other choice: the validator would pass on the other process's signed call. But a call from before a restart is signed as well, and only clocks could tell the two apart.

**Cost.** A twin is reported a few seconds later, and only if both processes reach a third of a ledger. A twin of 0.2.0 calls too few validators for that, but reports it itself. A faulty validator can make each process call all of the partition's validators every 2 s.

**Test.** `a_shared_or_refused_key_is_reported_on_the_word_of_a_third_and_not_of_one_validator` in `gateway/tests/api/hearsay.rs`.
