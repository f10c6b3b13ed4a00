# Two accounts used up a ledger's openings

**Found by** a tester (a model), with `accounts-use-up-openings`. Two accounts sent failing cancels to 3,700 combinations, and a third could never again book in a new one.

**Cause.** Accounts could open 3,584 sides, and each 2,048. No side closes.

| Option | Why not |
|---|---|
| Cancels open nothing | Any pull opens a side. |
| Close idle sides | Their keys must outlive that, and all serials share a folder. |
| An account opens only while it has fewer than are free | A dozen accounts still take all. |
| An even share for each admitted account | One large marketplace beside fifty small ones would get 70. |
| **Both of the last two** | Chosen. |

**Fix.** Under rules 5 an account opens while it has less than twice what is left of the first 3,072, or less than an even share of all that are free. However the A admitted accounts take turns, each takes at most a part in A + 1 of the last 1,024 as they then stand, so together they leave over a third of those. Accounts that are admitted later share that.

A ledger that was used up has the 512 that were kept for its operator. 384 of them are shared out now, and the counts begin anew at the upgrade, or an honest account with 300 old openings would have no share.

**Tests.** Two in `inventory/src/state/openings.rs`. The second also shows the old rule.

**Cost.** A second account of the largest size gets 683 sides, where it had 1,536. The operator is sure of 128, where it had 512. With about a thousand accounts that all collude, an even share is less than one side, which no rule can help.
