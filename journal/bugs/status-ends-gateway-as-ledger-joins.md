# A status ended a gateway when a ledger joined meanwhile

The script of an older bug showed it, before any release had it. The status had begun to name the ledgers that a base chain doesn't allow. It looked them up in the network as that was before the roll call, so a charter that came during the call made it panic. A dead validator makes the call long enough.

It now takes the network after the reports, and a network only grows. The test is `a_gateway_survives_a_ledger_that_joins_while_it_gathers_its_status`, and there is no cost.
