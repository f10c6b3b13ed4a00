# Pulls robbed each other, and barred free seats

- **Found by** a tester (a model), with `pulls-rob-each-other` and `rush-bars-free-seats`.
- **Cause.** Bookings counted on units that others had asked for or pulled.
- **Fix.** A gateway keeps count of those in `pulls/promises.rs`, and tries base chains before siblings.
- **Test.** A unit test of the counts, and the scripts.
- **Cost.** A contender for last units takes another round. Other gateways' pulls aren't counted.
