# A client believed an error that named another key

**Found** on 2027-01-07 by a model that tested the clients, and had written none of the code.

**How it showed.** A faulty proxy passed a booking on, and answered with an earlier error of another key. `send` returned that error, which promises that nothing changed.

**Cause.** Answers without a certificate weren't compared with the request at all.

**Fix.** One that names another key counts as an answer that doesn't verify, so the call goes on. Nothing can prove an error, so one with the right key, or none, is still believed.

**Cost.** None.

**Test.** `an_error_that_names_another_key_is_not_believed` in `crates/client/tests/client/behaviour.rs`.
