# A gateway that lacks a ledger's charter calls a booking there `unknown`

**Found** on real processes, by a model that tested them.

**How it showed.** A marketplace had installed a charter at one of its gateways. Another one, asked for a booking on that ledger alone, said `unknown`.

**Why no gateway can mend it.** A ledger joins without anybody's approval, and only those who deal with it learn of it. If the account has used no shared partition with it, no chain that the gateway follows has any trace of it. That gateway's whole input is then the same as in a network without the ledger, where `unknown` is right.

Only the client can know more, and one that has verified the booking has that charter. Citing every charter would fail all reads at a gateway that is meant to serve fewer ledgers.

**Fix.** An account's `read_booking` or `feed` without a partition carries a token with a place at height 0 for each ledger that has joined since the genesis. That demands no block. A gateway that lacks such a partition passes it over, as it does one that it doesn't run: a booking that stands elsewhere is still found, and anything else is an error that takes the client to its next gateway.

**Test.** `nor_does_its_client_take_its_word_for_a_booking_on_that_ledger_alone` in `chimera/tests/service/charters.rs`.

**Cost.** About 15 bytes for each such ledger in those reads. A client with a charter that none of its gateways has must name the partition to learn that a booking doesn't stand.

**What no fix can reach.** A plain HTTP request that names nothing, for the reason above. A request that has 64 entries in `after` already has no room for the token.

**A rival charter.** In 0.5.0 the token named a ledger only by its number, so a gateway with another charter of that number still said `unknown`. It now has four bytes of the charter's id too, and such a gateway treats that base chain as one that it lacks. Four are enough, since the clash is an accident: a gateway that wants to lie can. That adds about 20 bytes for each such ledger. The test is `nor_that_of_one_with_another_charter_of_that_number`.

## A gateway on an empty disk, after a removal

The known issues said that such a gateway called a booking `unknown` too. That did not repeat: it answers `unauthorized`. The code did mean to take a partition for empty if no ledger was known to have ever admitted the account, but the look that it made was always true on a base chain.
Mending that look would have brought the wrong answer about. Validators keep no removed keys, so they can't tell a former account from an outsider who tries names. The exception is deleted instead, and `nor_does_one_whose_disk_has_no_trace_of_that_admission` in `gateway/tests/api/spanning.rs` pins the behaviour. That test passed before too.
So an account that some ledger of the genesis has never admitted names the partition in such reads, as the manual says.
