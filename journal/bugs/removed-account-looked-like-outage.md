# A removed account's gateway went on showing its last state

**How it showed.** After a ledger had removed a marketplace, `local` reads called a revoked trip `booked` for ever. `latest` reads got an error that clients retry, and a booking that needed a pull stayed `pending`.
A gateway whose operator's key was dropped showed stale bookings likewise, and a search counted stale units `elsewhere`.

**Cause.** Validators send nothing to a gateway once they accept none of its keys. Reads only noticed a block that lacked their party's records, and no block came. Only writes without a pull looked at the key.

**Fix.** A gateway is *shut out* of a partition if its replica accepts none of its keys, or if validators say so, which covers one that has missed its removal or has restarted. The account's reads and writes then go to the appeal
that writes already had, ahead of readiness and barriers, and end as `unauthorized`. Other `local` reads get `partition_unavailable`. A pull ends when it is next at home.

| Choice | Why |
|---|---|
| `local` reads appeal too. | The account may have been admitted again, and nobody retries `unauthorized`. |
| Reads of pools aren't `unauthorized`. | Any token may make them, and another gateway can answer. A gateway that was never admitted says the same. |
| `latest` reads of pools still ask their ledger. | Otherwise a partner's word could keep an operator from its own pools. |
| Any news from a validator voids the validators' word. | That word is renewed only every few seconds, and would turn away an account that has just been admitted. |

**Tests.** `gateway/tests/api/removals.rs`.
