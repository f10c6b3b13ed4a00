# A pool that the base chain had forgotten was stocked again

**Found by** a tester (a model), with `import-restocks-recovered-pool-that-base-forgot`. The private and the retired pool were its lead, and tests of the state machine showed the base chain taking both names for new.

**How it showed.** A pool was stocked into a shared partition after the backup. After the recovery an import without `--restock` put its withdrawn room on sale, and it was sold twice. Stocked at home, such a pool began as private,
so the shared partition would hear of no revocation or retirement. One that was also retired since the backup could be stocked again while its bookings stood.

**Cause.** Commands and the state machine both rely on the base chain knowing every pool. A recovery taught it only those with a booked unit or a policy.

**Fix.** The base chain's repair makes every pool that another side has, under rules 2 as well. Once all sides have rules 3 it also retires those that are retired there.
Having the import read the feeds for unknown pools would have mended only the import.

**Cost.** The repair lists those names. Where that would make a list under rules 2 too long, they are left out and the plan counts them.

**Tests.** `a_pool_that_the_base_chain_forgot_is_known_to_it_and_never_private` and `a_pool_that_was_made_sold_and_retired_after_the_backup_is_not_stocked_again` in `inventory/tests/inventory/reconciling.rs`.
