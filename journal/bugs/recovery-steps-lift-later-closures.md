# A recovery's steps sold rooms that were closed, or half proven

**Found by** testers (models), with `steps-resell-half-proven-room` and by reading the manual.

**How it showed.** Step 4 put units on sale before step 5 repeated the lost closures and rules. And a room whose bundle only the hotel's plan proved was reopened by the plan's list, restocked by step 5, and sold again.

**Cause.** The lists are written before the recovery, and a pool has one set of closed units. So a list lifted every closure that came after it, and the manual couldn't put the closures first.

**Fix.** Under rules 5 the base chain records which of the recovery's closed units were closed again, by the operator or because their bundle was overruled. `reopen --list` sends `spare_later`, which passes over those. The manual now repeats closures and rules first, loads the lists next, and then repeats everything in its first order.

My first version sent it for every file, so the operator's own list never lifted its repeated closure (`reopen-list-leaves-own-closure-after-recovery`). Now only a file with `recovery` in the column `closed_by` does, which `only_the_recoverys_own_list_spares_a_closure_that_was_repeated` in `chimera/tests/service/recovery/late.rs` shows.

A tester found two more mistakes of mine. The manual had only the stocking last, so a closure by pattern missed the lost pools, and a stock file overwrote later rules (`recovery-steps-sell-pool-closed-by-pattern`). And a second recovery forgot the record (`second-recovery-lets-list-lift-own-closure`), which `nor_do_those_of_the_next_recovery` now shows.

**Not chosen.** Counting closures, so that a reopening lifts one, needs no new field. But a repeated list would lift both, and a plain reopening by number could leave a unit closed. `stop_sell` on every pool would lose the pools' own.

**Cost.** One field of `reopen`, one wire form and one section of a snapshot. An overruled unit must be reopened by its number, even if the doubtful list has it. Closures and rules are repeated twice. Units that step 6 stocks are on sale until it repeats their closures, as they were the first time.

**Tests.** `such_a_room_stays_closed_through_the_lists_and_a_restock_until_it_is_named` and `the_lists_lift_no_closure_that_was_repeated_before_them` in `inventory/tests/inventory/recovered_units.rs`.
