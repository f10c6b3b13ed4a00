# The test of a lagging partition failed now and then

- **Found by** two models. It failed in 5 of 18 runs on a busy machine.
- **Cause.** The test was wrong. Its cut can come between a block and that block's decision. Shown the decision, the gateway then catches up, and is rightly not behind.
- **Fix.** If it has caught up, the test makes it miss another block. Its limits and assertions are the same. It then passed 24 of 24 runs.
