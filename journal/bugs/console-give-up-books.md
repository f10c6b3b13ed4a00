# The console's Give up sent the booking again

**Found** on 2027-01-08 by a model that tested the clients, and had written none of the code.

**How it showed.** At a gateway that doesn't follow the legs' partition, the form stayed locked, and each press of Give up repeated the booking.

**Cause.** The page looked the partition's name up in the status. If it wasn't there, the page assumed that no such partition exists, and repeated the booking to get its error.

**Fix.** The name is made from the legs, so Give up always sends a cancel. A first booking for a partition that the gateway doesn't follow isn't sent.

**Cost.** None.

**Tests.** "giving up never books, even if the status lacks the partition" and "a booking for a partition that the gateway doesn't follow leaves the form open" in `page.test.js`.
