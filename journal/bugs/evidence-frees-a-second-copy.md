# Evidence freed a second copy of a unit

A room was booked on the base chain at the backup, then cancelled, pulled and sold in a bundle. A partner had kept the shared partition whole. So both kept chains had the room, evidence ended the first booking,
and the list of closed units put the base chain's copy back on sale. Random histories had always cut all partitions at one moment.

The plan now removes a copy that evidence frees, unless it is the last. A unit that two partitions still have goes on the doubtful list, so no step of the manual reopens it.
