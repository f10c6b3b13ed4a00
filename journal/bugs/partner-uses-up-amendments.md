# A partner used up a booking's amendments

A model testing 0.4.0 found that the railway's amendments of its own leg made the hotel's next one `too_complex`. The limit of 64 counted all ledgers together.

Under rules 5 each ledger has its own 64, and a recovery's limit counts likewise. A key can so have more records, up to 64 for each ledger of its partition. The test of refusals in `inventory/tests/inventory/amending_legs.rs` shows it.
