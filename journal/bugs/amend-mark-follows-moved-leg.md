# `amend --mark` marked a leg that had moved to another train

- **Found by** a tester (a model), with a proxy that delayed the command's amendments.
- **Cause.** The command sent `from` only with `--to`.
- **Fix.** It always does.
- **Test.** `nor_does_a_planned_mark_follow_a_leg_that_has_moved` in `chimera/tests/service/amending.rs`.
- **Cost.** None.
