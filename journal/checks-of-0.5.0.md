# The checks before 0.5.0

Testers were models. [The scripts of earlier bugs](checks-of-0.5.0-scripts.md), [the cost](cost-of-the-fixes-of-0.5.0.md) and [the open bugs](left-open-in-0.5.0.md) have their own pages.

## The simulator

5,000 fresh seeds had run on 3d3e9021 when this was written, which is after the last change to consensus or execution. They came from all of its ranges, and half from those whose partitions open by themselves. None forked a chain or lost a booking. Three failed: one for [a fault of the judge](bugs/simulator-counts-units-on-their-way.md), which is mended, one for [a stall](bugs/half-opened-side-stalls-in-outage.md) that 0.5.0 still has, and one where [a validator noticed an old disk](bugs/simulator-expects-old-disk-to-pass.md) that the judge expected to pass.

## Records

On e8b75ed9, a tester ran 13 seeds of the record of many ledgers with churn, two of them with three large failures, and 8 on three ledgers. On d89e41f8 another ran two seeds each of `record/many`, `record/run` and `record/recoveries`. None showed a lost booking, or a unit that was sold twice.

Six more runs of 9fbe768f, with `--network three --churn --lanes --scenarios remove_account weeks` on a busy machine, all failed. Four showed [a wrong check](bugs/check-after-readmission-says-sold-out.md), and two [a doubtful refusal](bugs/refusal-while-units-leave-closed-partition.md). One also found a key of `set_rules` pruned too early. There the clocks had jumped eight days between two attempts of the pool's retirement, so the judge most likely dated that too late.

No record covers Byzantine validators, privacy or the client libraries, or wrong clocks and recoveries on many ledgers.

## Upgrades and installs

Loaded networks of all four earlier releases were upgraded to d89e41f8 by the changelog's steps. Every key, booking, unit, certificate and token was checked, and a sample of feeds' cursors.

The demo ran from a fresh clone, and when installed from a git URL and from packages. That was at an earlier commit of this release, with the same packaging.
