# How long the checks take

## Problem

`.ci/run` took 1,696 s from a cold start on a quiet 32-core machine, and had to take well under 20 minutes with no test weakened. Its steps ran one after
another, and `cargo test` runs its 70 binaries one after another too. Several of those were sized for two cores, and left the other thirty idle.

## What each change gained

Other work kept the machine at a load average of 40 to 270 throughout, so these times are high and rough.

| Change | Before, s | After, s |
|---|--:|--:|
| The gateway's tests run a network for every four cores, and not one in all | 218 | 23 |
| So do the fault runs | 212 | 99 and 139 |
| The service tests take the first free turn, and not one fixed by their number | 168 | 84 and 90 |
| The simulator's seeds run on every core, and not on two | 250 to 360 | 210 with no core idle; a quiet machine was not timed |
| The other five jobs run beside the Rust tests | added to them | hidden behind them |

The service tests' first figure had eight test threads, so part of that gain is from having 32. Two cores still run one network, two seeds and one job at a time.

One cold run under that load built the tests in 356 s. The console, lints and deployment jobs had ended by 505 s, and the gateway's tests, which are about two thirds of
the way through, began at 828 s. It failed for the two reasons below, so it gives no total.

## What was not done

- **Running the test binaries side by side**, as nextest does, would be faster still. But the checks must run the command that the README gives, and the limit on
  networks is kept within one process.
- **A target directory for each job** would let builds overlap, and would build the dependencies three times. The jobs take turns at Cargo's lock instead, and their compilers
  run under `nice`, so that they don't starve the tests of real processes. The console, the examples and the deployment tests reuse the tests' build, and compile nothing.

## The API's fuzzer

Schemathesis had been cut from 1,000 examples a route to 100, because 1,000 didn't end in five minutes. A hanging request was the first guess, and was wrong: the gateway
answered all 9,429 in 21 s, the slowest in 0.12 s. The second guess was that making up bodies is just slow, since one run ended after 371 s. The next was stopped after 20 minutes.

A stack dump showed the cause. Schemathesis scores each example, and when Hypothesis has a database it shrinks the best passing ones in order to save them, with no limit on time.
That database was in a scratch folder, and never read again. Without it, three seeds took 123 to 128 s for the same 9,429 cases.

## A test that couldn't try again

Two tests of `overlap` assurance must win a race against a slow validator, and try again if they lose. Each try began its keys anew, so it repeated a booking that was committed by then, and
lost again. That failed 2 runs of 18 under load. With a new key for each attempt, 48 of 48 passed.

## A second pass

The checks had grown to 28 minutes, and a release build took nine.

- The `quick` profile has no link-time optimization, 16 units of code and no debug information. From nothing it built the program in 119 and 122 s on 32 idle cores.
- The known issues' scripts and their release build left `.ci/run`, since they decided nothing.
- The program's 16 test programs became one, and the node's eight another. Under a load average of 100 to 360 the 16 had taken about 1,000 s one after another. As one they took 265 s beside the other jobs.
- The service tests then took 435 s with eight networks at a time, on about four cores. Their networks are idle, so 16 now run at once.
- The simulator's seeds take 150 s with no core idle, and building the tests takes 230 s, most of it one chain from `consensus` to the program.

With all of this, one cold run on 32 cores passed in 1,123 s. Other light work shared the machine for parts of it. The tests' job is the longest; the next ended at 609 s.

## A third pass, on the simulator

| Change | Before | After |
|---|--:|--:|
| The test of determinism runs its 16 seeds on eight threads. On one it could outlast all the other seeds. | 16 runs in a row | 2 |
| Convoys come in the fixed seeds, and have none of their own | 408 seeds | 372 |
| Seeds 0 to 191 with convoys | 21.2 million events | 18.0 |
| The simulator's crate alone is compiled at level 3, which takes about a minute of CPU. Four seeds then take | 15.0 s of CPU | 11.7 |

The test also has the allocator of the simulator's program now, which wasn't measured alone. With every crate at level 3 those four seeds take 7.5 s, but `consensus` and `inventory` are on the
longest chain of the build. The profile of a seed is flat: no function has over 5%.
