# A stream ended on a client that read slowly, and looked complete

**Found** on 2027-01-07 by a model that tested the clients, and had written none of the code.

**How it showed.** A client posted 40,000 bookings and read at a steady 100 KB/s. The response ended with a proper last chunk, and over a thousand committed bookings had no answer.

**Cause.** All unsent answers went out as one chunk of up to tens of megabytes, and only a whole chunk counted as progress. A stream that was given up ended like any other.

**Fix.** Answers wait and go out in slices of 32 KiB. A stream that is given up ends with an error, so HTTP/1 sends no last chunk and HTTP/2 resets it.

**Cost.** None was measured, since a client that keeps up got such slices before too.

**Test.** `a_backlog_of_answers_goes_out_in_small_chunks` in `crates/gateway/tests/api/streams.rs`.
