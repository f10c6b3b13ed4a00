# A want of descriptors at a handover counted as a failed disk

**Found** on real processes on 2027-01-08, by a model that tested the operator's tools, and had written none of the code.

**How it showed.** Two of four validators could open no file for a second during a change of validators. They exited with 74, after which systemd doesn't start them again.

**Cause.** The library that makes temporary files wraps an error with the path, and so hides its number.

**Fix.** The file is opened by our own call, whose error has its number. The process exits with 1, and is started again.

**Cost.** None.

**Test.** `crates/node/tests/descriptors.rs`.
