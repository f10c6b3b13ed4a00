# A refusal named a train with 320 free seats

**How it showed.** The hotel was full, and the train's seats were on its base chain. The certificate said that the train's leg was sold out, so a shop would offer other trains in vain.

**Cause.** A gateway pulls nothing for a booking that can't succeed. The block then named the first leg that its own partition lacked. The history checker had a test that allowed just that.

**Fix.** The gateway runs the block's own choice on the units of all partitions, and its advice names the leg that fails. The block tries that leg, those that compete with it, and those with no shared pool.
If one fails, it is blamed. If none does, units have come free since the gateway looked, so the booking is put off and pulls. That costs a byte, and a second attempt only where the two legs differ.

**What was not chosen.**
- A field beside the certificate leaves the signed `leg` wrong.
- Taking the gateway's leg unchecked would let a marketplace get a hotel's signature under "sold out" while rooms are free in that very block.
- Pulling the other legs first makes the first failure the true one, but costs a commit, and uses up the three vain pulls that an account has of each unit.

**Tests.** `a_refusal_names_the_leg_that_no_pull_could_serve` and the next in `inventory/tests/inventory/pulling.rs`. The checker now judges the leg that is named.
