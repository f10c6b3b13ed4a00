# `move --all` stopped after a first page with nothing free

**Found by** a model that tested the commands. It came with this release's fix of refusals that `move --all` hid, and was never released.

**How it showed.** A partition's first 1,024 pools were retired. The command printed "Moved 0 units", exited with 0, and left every later page.

**Cause.** That fix kept refusals from the closure that reads each outcome. But an empty page is refused as `sold_out`, and that refusal has the number of pages, and says whether units are unsettled. `move` and `withdraw` of named pools had a second copy of the loop, without the mistake.

**Fix.** One function, `send_parts`, serves all three commands and `rebalance`, and shows every outcome. It costs nothing.

**Test.** `a_move_of_all_goes_on_after_a_first_page_with_nothing_free` in `crates/chimera/tests/completion.rs`.
