# The bugs that 0.5.0 leaves open

[The known issues](../docs/known-issues.md) describe each. This says whether a fix was tried. *Argued* means that designs were weighed and no code was written, and *no* that not even that was done for this release. *Test* says whether anything is marked as expected to fail.

## Losses

[One rule for late evidence](late-evidence.md) has since fixed most of those on late recoveries, and a part of `--without`.

| Bug | Was a fix tried? | Test |
|---|---|---|
| A bare certificate loses `on_revoke` and `replaces` | Yes, and it is fixed where the operation can be guessed. With a traveler, `indistinct.rs` shows two histories that differ only in hashes. A change of the certificates' format was only argued. | Yes |
| Late evidence leaves a paid hold expired, and a late cancel ends a newer replacement | Yes. That fix caused three worse bugs, and was undone. | Yes |
| Late evidence of only changes brings no plan, and a late replacement or amendment ends a newer hold | No | Yes |
| A late recovery brings a booking back in a revoked pool, or the replacement of an ended booking | No | Yes |
| A further recovery from an older backup revokes what a late one restored | No | Yes |
| Evidence whose signers have left, and a last handover that nobody proves | No fix is possible. `indistinct.rs` has histories with the same evidence, byte for byte, that need opposite results. | Yes |
| A kept revocation misses a moved leg | Yes. Dating it by clocks was worse, and was undone. The tests rule out other ways of dating it, but not every fix. | Yes |
| A revocation from before rules 3 isn't carried out again | Argued | Yes |
| A plan lists a standing booking's units as doubtful | No fix is possible for a first planner that can't ask its partner. Asking was not tried. | Yes |
| `--without` misses a partition | An experiment showed that finding the partition isn't enough. No fix was written. | Yes |
| A revocation whose key was pruned acts again | Yes, and it is fixed unless its order is gone too. | Yes |

## Wrong answers

| Bug | Was a fix tried? | Test |
|---|---|---|
| A check just after a readmission leaves out a partition | No | Yes |
| A refusal while units leave a closed partition | No. It isn't traced, and may be the judge's fault. | No |
| A token's false recoveries verify | Argued | Yes |
| A kept write's token is refused after a recovery without witnesses | No | `record/recoveries --strict` |
| A gateway with a rival charter says `unknown` | No. It needs a new form of token. | Yes |
| An operator's gateway overstates an expiry after the upgrade, and pools that were retired earlier have lost their rules | No | Yes |
| A `sold_out` doesn't name a hidden partition | Argued. The name would break a promise of privacy. | No |
| A booking of shared pools gets a later option | Yes, and it is fixed for the usual case. | For a recall |
| A first booking that gets an error opens a side | Yes, and it is fixed but for races and partial gateways. The false `unauthorized` didn't repeat in 36 tries. | For a suspension |
| `amend` beside a retired night, `chimera pool`, and the console's Find | No | Yes |

## Stops and hangs

| Bug | Was a fix tried? | Test |
|---|---|---|
| A half-opened side stalls in an outage | No. It isn't traced. | Yes |
| Rival charters in a race, and a move that 0.4.0 made too early | Yes. The commands refuse both, which leaves the race and networks that are in that state. | Yes |
| A very large rush on a busy machine | Yes. All 48,000 got outcomes on a quiet one. | Yes |
| Paused leaders delay going solo | Yes. A cap on the margin ended the stall, but would stop slow blocks, so it was undone. | Yes |
| A refusal waits beside endless pulls | Yes, and it is fixed for units in doubt. The rest is known only from reading. | No |
| Two revocations in one block | Argued. It needs a change of format. | Yes |
| A partition that was left never closes | Argued. Ending its bookings from one side would allow half a bundle. | Yes |
| A booking over its cap waits for a recovery's dead partner | No | Yes |
| The limits of a very long outage | Yes. Rules and most closures no longer count, and units can always come home. The rest stays. | Some |
| `status --retired` beside a dark partner, and bookings after many lapsed holds | No | The second |
| A partition that was opened between two recoveries stalls | Yes. Taking it from the planner's last votes barred a later plan, and was undone. | Yes |
| The other recoveries that need more steps | No | Most |
| The three of upgrades | No | Yes |
| Holds on a chain whose time is ahead | No | Yes |

## Privacy, and faulty parties

| Bug | Was a fix tried? | Test |
|---|---|---|
| Outsiders learn a ledger's partners | Yes. Silence to strangers kept new sides from finding each other, and was undone. | Yes |
| A marketplace learns where its rival books, and a changed gateway can probe | Argued | The first |
| A joining validator tells which ledgers it knows | No | No |
| An account's memory in 2,048 partitions | Yes. Openings are shared out, and cached records have one budget. The rest stays. | No |
| A double signer stays in an unknown ledger | Yes, and it is fixed for every ledger that a holder of the evidence knows. | No |
| Leaked keys, a partner's rival set, the 128 openings for imports, and a faulty leader's power | No | Some |

No fix was tried for the slow answers and the waste, since this release has no work on speed. [Another page](promises-of-0.3.0.md) has the older promises that are still weaker.
