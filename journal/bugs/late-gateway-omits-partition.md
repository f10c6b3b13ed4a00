# A gateway without an addition answered as if the partition didn't exist

**Found** on real processes on 2027-01-07, by a model that wrote none of the code.

**How it showed.** A bundle was certified in a new partition. At a gateway that had yet to install the addition, the hotel's manifest listed no booking, and the command exited with 0.

**Cause.** A list of bookings and a search's `elsewhere` went through the partitions of the gateway's directory, although its own state showed that the ledger had opened a channel to another.

**Fix.** A list over all partitions fails with `partition_unavailable` in each partition that has such a channel, and a search leaves `elsewhere` out. Stock reaches a new partition only through an
open channel, so a `latest` list can't miss one that has a booking.

**Still so.** Commands that name each partition in turn, such as `chimera pool`, go by the directories of the command and the gateway. If both lack the addition, they leave it out.

**Cost.** Such a list fails at that gateway until the addition is installed there. A list of one partition still works.

**Test.** `a_gateway_that_lacks_an_added_partition_gives_no_answer_for_all_partitions` in `chimera/tests/service/joining.rs`.
