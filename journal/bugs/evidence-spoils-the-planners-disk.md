# Evidence spoiled the planner's disk, or was passed over in silence

Blocks from another disk were checked by their headers alone. A gateway's folder without its `parties` passed for an archive, its extracts were appended as blocks, and the validator never started again.
Entries are now compared with their header first.

A compressed file in a folder, and certificates in a log's quoted strings, were skipped with no word, so their bookings would have been lost. The plan now reads quoted strings, counts what it can't read, and names each file without a certificate.
