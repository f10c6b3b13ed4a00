# The OpenAPI document allowed any cursor for a search with `containing`

**Found** on 2027-01-08 by the fuzzer in `clients/check`, once a new field had changed its draws.

**How it showed.** A request that fitted the document got `invalid`.

**Cause.** Such a cursor is a number, where a plain search's is a pool's name.

**Fix.** The document says so.

**Cost.** None.

**Tests.** `a_search_with_containing_takes_just_the_cursors_that_its_schema_does`, and that fuzzer.
