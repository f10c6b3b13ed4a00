# An operator read its ended leg as booked

A tester (a model) cancelled the train of a bundle. The railway then read `booked` with no units, since `read_legs` dropped the others' holds and kept the state.

It now says `cancelled` or `revoked`, as `attest` does. The record's model demands that too. It costs a second lookup for such a read. `an_operator_reads_how_its_last_leg_has_ended` shows it.
