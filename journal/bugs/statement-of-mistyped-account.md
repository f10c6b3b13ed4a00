# A statement of a mistyped account added up

A tester (a model) drew a statement for an account that didn't exist, and got a certified count of 0. That is true, but nobody means it. A shared partition can't tell such a name from an account that hasn't traded there, so the command now asks the base chain first, as `account remove` does. It costs one read. The commands' test of statements shows it.

The same tester found no kind of `keygen` for an offer's key, so users had to make it under another kind. `keygen offer` makes one.
