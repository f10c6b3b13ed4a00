# A gateway that lacks a ledger's charter calls a booking there `unknown`

**Found** on real processes, by a model that tested them.

**How it showed.** A marketplace had installed a charter at one of its gateways. Another one, asked for a booking on that ledger alone, said `unknown`.

**Why no gateway can mend it.** A ledger joins without anybody's approval, and only those who deal with it learn of it. If the account has used no shared partition with it, no chain that the gateway follows has any trace of it. That gateway's whole input is then the same as in a network without the ledger, where `unknown` is right.

Only the client can know more. It does cite each partition that it has seen, and then gets an error. Citing every charter that it has would fail all reads at a gateway that is meant to serve fewer ledgers.

**Not fixed.** Install each charter at all of an account's gateways, or name the partition in the read.
