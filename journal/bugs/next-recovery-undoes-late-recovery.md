# A further recovery revokes a booking that a late one had restored

**Found by** a model that tested recoveries with random stories. This is how 0.5.0 left it. [One rule for late evidence](../late-evidence.md) has fixed it since, and its tests pass.

**How it showed.** Anna's booking was lost. Her room was then sold to Ben, who cancelled, and a late recovery restored her booking. The disks were lost again, and a recovery from the first backup, with every gateway's disk, revoked it.

**Likely cause.** `settle_units` dates her claim by her first sale and not by its restoration, so Ben's later sale seems to show that she had given the room up. Nothing was tried.

**Test.** The script `next-recovery-undoes-late-recovery --resold` is expected to fail. Its other two forms showed [a fix that was undone](late-plan-expires-newer-hold.md).
