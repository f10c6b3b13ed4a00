# A write was `pending` early when a gateway's replica started afresh

A flaky test of admissions showed it, and a model testing 0.4.0 traced it. A gateway whose account is admitted again starts its replicas afresh. Writes that were in flight, or awaited their arrival, were `pending` at once.

Such a job can't be given an error, and nothing kept it between two services. The router now parks it, and offers it again at each round of its watch until its wait ends. A write is signed anew under its key, and counts as put off, so it never gets an error. One that was pulling ends with its reason, since what it has found out rests on the old replica.

The test is `an_operators_writes_wait_through_the_admission_of_its_gateways_account`. With four writers it passed without the fix, because they fell into step, and the block that caused the restart answered them all. With 24 out of step it failed five times of five without parking, and passed eight of eight with it. Such a write takes up to half a second longer than the restart.
