# A retired night keeps the rest of a stay from being moved (open)

- **Found by** a tester (a model). A guest in mid-stay, whose first night was retired or closed, couldn't be moved although every suite was free.
- **Cause.** An amendment replaces a whole leg, so the command asks again for the nights that aren't selected. Execution judges those as a new sale.
- **Not fixed, and not tried.** An amendment would have to keep a part of its leg, as a replacement can. That changes execution, the gateway's pulls, the restoring of amendments and two checkers. Dropping the night in the command would release units that the guest has used.
- **Test.** `a_retired_night_that_is_not_selected_bars_no_move` in `chimera/tests/service/amending.rs` is expected to fail.
