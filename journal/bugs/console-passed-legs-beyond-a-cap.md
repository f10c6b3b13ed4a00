# The console's Check passed legs that broke a cap together

A tester (a model) got Yes for two legs that Book refused as `account_limit`. The node judges each option alone, and the page added up only the legs of one pool, to at most 16.

The page now compares each ledger's sum with the account's standing. Above 16 units of a capped pool it says No beyond the cap, and otherwise that it doesn't know. It costs a read or two for such a form. The browser test "Check adds up a ledger's legs against the account's cap" shows it.
