# The feed command ended before certified changes

**Found** on 2027-01-08 by a model that tested the clients and commands, and had written none of the code.

**How it showed.** In a cut between two ledgers, `feed --accept-overlap` exited with 0 and lacked 6 to 17 bookings that had full certificates.

**Cause.** A gateway that may lack changes gives those that it has with `more`, and fails the next `latest` page. The command asked for later pages as `local`.

**Fix.** Without `--follow`, every page is `latest`. The other commands that page make no such claim of their last page: a search and a list show `pending`, and departures need only their own ledger.

**Cost.** One round to a quorum for each further page of 1,024 changes.

**Tests.** `a_feed_ends_only_on_a_page_that_a_quorum_has_confirmed` in `failover.rs`.
