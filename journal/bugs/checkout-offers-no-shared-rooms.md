# The checkout example offered no shared rooms

- **Found by:** a tester (a model).
- **How it showed:** `GET /offers` was empty for a pool that the service then sold.
- **Cause:** It ignored `elsewhere`.
- **Fix:** It adds `elsewhere` for shared pools. `search --same-units` [was mended later](same-units-counts-one-partition.md).
- **Test:** `test_offers_count_the_units_that_an_order_could_pull`.
- **Cost:** None.
