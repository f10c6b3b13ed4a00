# A check called a unit sold out that a booking would recall

**How it showed.** A rival had pulled a pool's last room into a partition that is closed to the account, and had given it up. A check said `sold_out`, and a booking got the room.

**Cause.** A check left out each closed partition. A booking also asks the validators whether that has pulled units to spare, or has just sent some home.

**Fix.** A `latest` check asks the same before it calls a pool sold out. Validators name no units there, so the answer is `busy` until those are home, which takes up to ten seconds. A recall would be quicker, but a check changes nothing.

**What stays.** A `local` check takes its gateway's word for the closure, and asks nobody. One faulty validator can make a sold-out option beside a closed partition `busy`.

**Test.** `a_check_calls_no_room_sold_out_that_a_booking_would_recall_from_a_closed_partition` in `gateway/tests/api/pulls.rs`.
