# A dry run rejected an added partition

**Found** on 2027-01-08 by a model that tested the clients and commands, and had written none of the code.

**How it showed.** With a URL and the original genesis, `stock import --dry-run` said that an added partition didn't exist. The import itself worked.

**Cause.** The dry run never asked for the directory.

**Fix.** It asks the gateway, if one is given.

**Cost.** With a URL, a dry run needs a token and a gateway that answers.

**Tests.** `a_ledger_joins_while_bookings_go_on` in `joining.rs`.
