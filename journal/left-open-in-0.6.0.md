# The bugs that 0.6.0 leaves open

[The known issues](../docs/known-issues.md) describe each. This says what became of the losses and wrong answers that [0.5.0 left](left-open-in-0.5.0.md), and what was tried for those that remain. *Argued* means that designs were weighed and no code was written. *Test* says whether anything is marked as expected to fail.

## Losses

All but the last need a disaster beyond the fault bound. Those that had had no attempt all got [one rule for late evidence](late-evidence.md).

| Bug | What was tried | Test |
|---|---|---|
| Late evidence leaves a paid hold expired, and a late cancel ends a newer replacement | Fixed, but for a hold that was only extended and a replacement that was paid for. Bringing those back caused worse bugs in 0.5.0, so the plan names them. | Yes |
| Late evidence of only changes brings no plan, and a late replacement or amendment ends a newer hold | Fixed. | |
| A late recovery brings a booking back in a revoked pool, or the replacement of an ended booking | Fixed, unless the pool was revoked before rules 6 or a partner has kept the booking's blocks. | No |
| A further recovery from an older backup undoes a late one | Fixed where a later block shows that a change is of another chain. Nothing shows that of a revocation, a cancel of some legs, or an amendment of a leg that no later replacement keeps. | No |
| `--without` misses a partition | Fixed if the late plan comes before the combination opens anew. Withdrawing the ledger's consent would prevent that, and was argued. | Yes |
| A bare certificate loses `on_revoke` and `replaces` | [Fixed in 0.5.0](left-open-in-0.5.0.md#losses) where the operation can be guessed. Otherwise two histories differ only in hashes. | Yes |
| Evidence whose signers have left, and a last handover that nobody proves | No fix is possible: `indistinct.rs` has the same evidence for opposite results. | Yes |
| A kept revocation misses a moved leg | [A fix was undone](bugs/kept-revocation-misses-moved-leg.md), and tests rule out two more. | Yes |
| A revocation from before rules 3 isn't carried out again | [The disks no longer have it](bugs/recovery-loses-revocation-of-rules-2.md), which a test shows. | Yes |
| A plan lists a standing booking's units as doubtful | [No fix is possible](bugs/plan-doubts-booking-that-stands.md) for the first planner. | Yes |
| A revocation whose key and order an earlier release has pruned acts again | Nothing is left to recognize it by. | Yes |

## Wrong answers

These were fixed: [the check after a readmission](bugs/check-after-readmission-says-sold-out.md), [the refusal while units leave a closed partition](bugs/refusal-while-units-leave-closed-partition.md), [the false recoveries that verified](bugs/verify-passes-false-recovery.md), [the rival charter's `unknown`](bugs/gateway-without-charter-says-unknown.md), and `amend` beside a retired night.

| Bug | What was tried | Test |
|---|---|---|
| A booking of shared pools gets a later option | [Fixed](bugs/later-option-before-pull.md), unless the earlier one can be neither served nor ruled out within 3 s. To wait for longer would let a dark ledger stop a booking that has a free option. | No |
| A first booking that gets an error opens a side | [Fixed](bugs/suspension-in-flight-opens-side.md), but for a change that comes in the round trip before its pulls. | No |
| A check misses units in a closed partition | [Fixed](bugs/check-misses-recallable-units.md) for `latest` checks. | No |
| `chimera check` calls a unit held twice | [A fix was written](bugs/held-twice-in-a-stalled-run.md), and dropped since it missed real violations. | No |
| A kept write's token is refused after a recovery without witnesses | Argued. A token names a height, at which a lost block may have replaced the kept one. Only the block's hash in every write's token would tell them apart, and the certificate has that already. | `record/recoveries --strict` |
| An operator's gateway overstates a replacement's expiry after the upgrade | Argued. The deadline may be that of another ledger's leg, which an operator isn't told. Only holds of 0.3.0 and older lack it in their own record. | Yes |
| Pools that were retired earlier have lost their rules | [The rules are gone](bugs/retired-night-and-offers.md), and another night's would refuse falsely. | Yes |
| A `sold_out` doesn't name a hidden partition, and `chimera pool` leaves out rivals' partitions | Argued. Either would break a promise of privacy. | The second |
| The console's Find doesn't say why a leg has gone | Argued. The page would have to read a partition's whole feed, or `read_booking` would need a new field. | Yes |

## The rest

Of the stops, hangs and faulty parties' powers, those that the known issues still list stand [as 0.5.0 left them](left-open-in-0.5.0.md#stops-and-hangs). [A trip whose new supplier goes dark](bugs/change-pending-after-removal.md#a-supplier-that-goes-dark-amid-a-change) stays `pending` by design. The slow answers with many ledgers have their attempts in the pages on convoys, which [the index](README.md) lists.
