# A gateway was still sent a party's records after that key had left its config

**Found by** a model's reading of the manual, which admitted it.

**How it showed.** On real processes, a marketplace's gateway was given an operator's key, and then restarted without it. A rival's later booking was on its disk.

**Cause.** A validator kept a follower's keys by its identity until the validator itself restarted, and each new introduction only added to them.

**Fix.** The keys end with the connection, and so do the proposals that wait to be sent under them. A gateway has always shown its keys again after a break, so one of 0.2.0 needs no change.

**Not chosen.** The signature still has no date. A date would shut out a gateway whose clock is wrong, and a challenge would add a round trip to each change of leader. Neither helps against whoever controls the gateway's host, who
can keep the key as easily as the signature. The only others who see it are validators, and they would need the gateway's own key to use it.

**Cost.** One check of a signature for each key and connection.

**Tests.** `a_key_that_has_left_a_gateways_config_opens_nothing_more_to_it` in `chimera/tests/privacy`, and `a_followers_keys_end_with_its_connection_and_so_does_what_waits_for_it`.
