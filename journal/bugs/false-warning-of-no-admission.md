# Gateways warned that partitions didn't admit their keys

**Found** in the logs of 24 ledgers on separate machines. Each gateway warned of dozens of opened partitions while they opened, and of about 25 after a power cut. Each warning ended by itself, and could raise an alert.

**Cause.** A gateway believes validators who say twice that they don't know it. In an opened partition they also say that until they have been told of the account, or shown the gateway's key, which takes seconds under load. An earlier fix covered only the gateway's own replica of a partition without a booking.

**Fix.** An opened partition admits whom its members do, so the warning needs a member's base chain to turn the gateway away too, or to be one that it doesn't follow. That replaces the earlier fix. The gateway still gives no `local` read of such a partition meanwhile.

**Test.** `an_opened_partition_is_said_not_to_admit_a_gateway_only_if_its_member_does_not_either` in `gateway/src/router/readiness.rs`.
