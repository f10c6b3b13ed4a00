# `generate.sh` gave a rival's host the other parties' tokens

**Found** on 2027-01-07 by a model that tested the operator's tools, and had written none of the code.

**How it showed.** With two marketplaces, a host that had both a validator and the second one's gateway held the tokens of the first marketplace and of every operator.

**Cause.** Every validator got the tokens file that a single marketplace's gateways use. The test put the gateways on hosts of their own.

**Fix.** With several marketplaces, a host's validators take only a token that is made for that host.

**Cost.** Reading at a validator of such a network takes `out/HOST.validators.token`.

**Test.** `the_deployment_script_gives_rivals_only_their_own_secrets` in `crates/chimera/tests/setup.rs`, which now has a validator on the rival's host.
