# The manual had the operator stock sold rooms again

**Found by** a model that tested the operator's tools on 2027-01-08, and had written none of the code.

**How it showed.** Rooms were stocked after the backups, one was sold, and another was withdrawn. An operator who followed the last step of a recovery word for word put both on sale.

**Cause.** The step took the certificates' units only out of the plan's lists, and then said to repeat any stocking. It didn't name withdrawals, retirements or rules at all.

**Fix.** The step says so now. The program can't help, since no disk that is left knows of those units.

**Cost.** None.

**Test.** The tester's script, which follows the manual's words, passes. No test in the repository reads the manual.
