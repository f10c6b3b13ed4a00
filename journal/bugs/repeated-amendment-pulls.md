# A committed amendment's repeat stayed pending

- **Found by** a tester (a model), with `repeated-amendment-stays-pending`.
- **Cause.** Only a block knows an operator's joint keys, and the repeat first sought units.
- **Fix.** An amendment that is in doubt is sent to a block once.
- **Test.** Only the script so far.
- **Cost.** One more block for such an amendment.
