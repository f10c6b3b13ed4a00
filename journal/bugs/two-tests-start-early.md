# Two tests went on before what they needed had happened

**Found by** a model, which repeated the tests on a loaded machine, with threads and new processes held up at random for up to 350 ms.

| Test | How it showed | Cause | It now waits for |
|---|---|---|---|
| `a_gateway_that_is_cut_off_does_not_say_that_a_followed_feed_is_quiet` | The feed was quiet, in 2 of 169 runs. | It took any 503 of `/readyz` to mean that the gateway had noticed the cut. That takes 7 s, but a gateway that the cut left behind in another partition was unready after 4 s. | a 503 that says "cut off" |
| `a_rush_from_one_side_gets_every_room` | A party of ten never got rooms, in one run. Its data showed 60 rooms sold, 7 free there, and no move. | The test began to book without waiting for the rebalancer, which counts only the sales since its first round. To one that starts late, 7 free rooms are no shortage. | the end of that first round |

**Cost.** None. Their checks and the product have not changed.
