# The rebalancer moved the wrong units, or none

**Found by** two models that tested the operator's commands.

| How it showed | Cause | Fix |
|---|---|---|
| Rescued units went back to a solo partition. | The modes were up to two seconds old, and the rescue is what makes a partition solo. | They are read again after the counts, before any move to a shared partition. |
| A private night went to a partner's partition. | A family moved with every pool of the source. | Only pools that the destination has had go. |
| A room type with 360 nights never moved. | A family was limited to 256 pools and one page, in silence. | The limit is that of a move, and it says once what can't move. |
| A refused move was written 15 times a second. | A train's classes passed for nights, and have no seat number in common. | It asks first. Such pools move singly, unless a leg has booked several. |

**Cost.** A round that moves units waits for a status, which is slower while a validator is missing.

**Test.** `the_rebalancer_moves_what_it_should_and_nothing_else` in `crates/chimera/tests/completion.rs`.
