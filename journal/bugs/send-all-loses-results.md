# `send_all` lost the results of what it had sent before a bad operation

**Found** on 2027-01-07 by a model that tested the clients, and had written none of the code.

**How it showed.** The last of 100 bookings had a UUID for its key. Python raised at once; 99 were booked, and none was yielded. By the code, TypeScript did the same when the source of the operations threw.

**Cause.** The window was filled outside the loop that yields.

**Fix.** Such an error stops the sending, and is raised after the earlier results.

**Cost.** None.

**Tests.** `test_the_results_before_an_operation_that_is_no_json_are_yielded` for Python, and "what was sent before the operations' source threw is yielded first" for TypeScript.
