# A refusal while units leave a closed partition (open, and not traced)

**Found by** `record/run 8801 90 --network three --churn --lanes --scenarios remove_account weeks`, and the same with 8804, in two of six runs of 9fbe768f on a busy machine. One of five runs of e8b75ed9 broke the same checks, and none of five of cbe1df36.

**How it showed.** While a ledger had removed the account, its booking was refused as `sold_out`. Reads just afterwards found enough units on the base chain and in open partitions.

**What is known.** The judge learns where units are only after the refusal, so they may have left a closed partition in between. In the second run that fits: the partner was paused while the booking waited its 3 s, and a unit was seen to arrive. In the first the refusal came after 0.16 s, and nothing shows when the unit had come. So a false refusal isn't ruled out, and nor is a regression of this release's recalls.

**Test.** Only those runs.
