# A rush on shared pools gets few outcomes (open)

- **Found by** a tester (a model), with `shared-rush-gets-no-answers`.
- **Cause.** Tasks queued anew at each step and were dropped after 6 s. A further cause is not traced.
- **Fix.** Attempted: the oldest task goes first, and its 6 s begin at its first turn. Outcomes now go on for 42 s instead of 10 s, but only 5,995 of 48,000 got one in one run.
- **Test.** A unit test of the order. The script still fails.
- **Cost.** In that run 35 of 40 unrelated bookings were overloaded.
