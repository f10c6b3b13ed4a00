# A gateway that repaired its log took the validators' snapshot for its own

**Found by** a model's reading of the code. It was shown in a scenario, and not on processes.

**How it showed.** A gateway had lost an old block, which the validators had dropped. It logged their list of pieces as its newest snapshot. A real gateway has none of those pieces, so it would empty its folder and start afresh.

**Cause.** A validator lets a peer's snapshot stand in for such blocks, and fetches its pieces. Gateways ran the same code, though they are sent only their share.

**Fix.** A gateway waits for its own snapshot of that block, which ends the repair in the same way.

**Cost.** None.

**Test.** `a_gateway_that_repairs_its_log_does_not_take_the_validators_list_for_its_own` in the scenarios of `consensus`.
