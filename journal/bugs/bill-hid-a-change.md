# A bill could hide a change behind another ledger

A tester (a model) added five rooms to a bill, in a change whose `amended` or `released` named the railway. `reconcile` passed over it, because an account's own feed has such changes and no statement covers them.

We looked for a way to tell the two feeds apart by their contents. There is none: a forger can add the other ledger's legs, and the booking may be older than the range, so its units can't be compared. So such a change now fails, unless the caller says that it has read the feed itself. Programs that check their own feed must say so.

`a_bill_cannot_hide_a_change_behind_another_ledgers_amendment_or_release` shows it.
