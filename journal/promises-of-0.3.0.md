# Promises of 0.3.0 that 0.4.0 weakened without a word

A model compared the two manuals, and found thirteen. This is where each stands in 0.5.0.

| Promise | Now |
|---|---|
| `status --stop` covers every ledger of a validator. | It is kept again. |
| A recovery puts nothing on sale before lost closures and rules are repeated. | It is kept again, by the steps' new order. |
| Commands verify every certificate through any change of validators. | It is kept again. |
| A removed account's booking beyond a cap is refused, and isn't left `pending`. | It is kept again. |
| A recovery stops gateways only where a partition still has a quorum. | It is a known issue. No fix was tried. |
| A recovery without a partner, or one that drops a change of validators, leaves later bundles possible. | See the known issues on recoveries. |
| What others make a ledger hold is bounded by the partitions that it has approved. | It is a known issue. Openings are now shared out, and cached records have one budget. |
| A `sold_out` names every closed partition. | It is a known issue. It can't hold together with the promise that an account learns of no partner that doesn't admit it. |
| A sudden sale isn't held back like a flood. | It is a known issue of speed. No fix was tried. |
| An idle partition takes bookings while its ledger's others are slow. | It is a known issue of speed. Such partitions now take turns. |
| A restart replays a bounded number of bookings. | It is a known issue of speed, above eight million pools. |
| A client repeats every `overloaded` request. | It is a known issue of overload. No fix was tried. |
| What is in flight stays within the bound. | It is a known issue of overload. No fix was tried. |

Two lines of the guarantees were narrowed for a while during these fixes, to agree with other pages, and are restored. A read of all partitions does name one whose ledger has removed the account, which `a_read_of_all_partitions_names_one_whose_ledger_has_removed_the_account` shows. It was the page on reading that said too much. Kept legs and amendments never broke the promise on closures, since neither is a booking that takes a unit.
