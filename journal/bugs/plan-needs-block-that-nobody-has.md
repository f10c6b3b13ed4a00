# A recovery's plan needs a block that nobody has

**Found** on 2027-01-08, when the set-up of a model's script failed in 2 of 27 runs.

**How it showed.** `recover plan` said that the disk lacks blocks which a quorum has signed. Waiting and restarting every validator didn't change that.

**Cause,** from the logs and the code. The ledger went solo just before it lost its disk. A partner had got the quorum of the last block, and not the block. It showed that quorum to the restored validator, which kept it in its log.

**What helped.** After stopping all validators, the partners' too, and restoring the backup again, the plan was made in 2 of 2 tries. It was not signed or finished.

**An attempt that was undone.** On 2027-01-08 a plan was made to fall back on its last decided block when a later decision's block was missing. Models that tested it lost certified bookings in every run: with gateways running, the plan dropped blocks
that its own intact witness had, but whose decisions that had not yet seen. Another attempt must keep every block that may lie below the missing one.

**Fix.** `recover plan --give-up-missing` first waits for the blocks as any plan does. It then keeps the highest polka or lock whose block is there, and the blocks that the log has from there up to a gap.
That also serves a sole backup with a damaged middle block, and [one whose last block held the proof of the others](damaged-last-block-loses-fetched-blocks.md). Refusing stays the default, since another disk may have the block.

- A block as high as a missing one was abandoned, and is not kept. Nor is one that a voter would need a polka for.
- Signers fetch the last block by its hash, and refuse if they could keep more. Such a partition has no witnesses, so its units go off sale.
- Validators tell `recover finish` whether only missing blocks overtake the plan.

**What stays.** Blocks can't be given up below a snapshot or a handover, or while a partner has joint blocks beyond the last one kept. If damage has taken a whole fork and the start of what follows,
the abandoned proposal before it is kept, and the plan names that doubt.

**Cost.** A signer pledges itself even if it has heard of a missing block since `recover finish` last asked it, also for a plan without the flag.

**Tests.** `chimera/tests/service/recovery/damage.rs` and `consensus/tests/scenarios/missing_blocks.rs`. They replace a script that tried twelve times for a race of one in twelve, and so passed about one run in three.
