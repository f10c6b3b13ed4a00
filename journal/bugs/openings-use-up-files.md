# One account's openings used up a process's files

**Found** on real processes, by a model testing 0.4.0.

**How it showed.** Cancels in 1,100 new combinations ended validators that could open 1,024 files, and again after their restart.

**Cause.** Each partition that was awake kept its file of last votes open, and nothing bounded how many were awake. Logs did the same wherever no journal covered them, as at gateways and archives.

**Fix.** The last votes are closed after each write. All stores of a process share one budget, an eighth of its limit, beyond which a file is closed after its use.

**Cost.** Beyond the budget a write opens its file again, and a gateway's is synced, since only an open descriptor is told of a failed write-back. That wasn't measured.

**Test.** `store/tests/budget.rs`.
