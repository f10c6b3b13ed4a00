# A row that failed had replaced its pool's rules

**How it showed.** An import said "0 loaded", and had removed a cap.

**Cause.** Rules go before stock, so that no unit is on sale without them, and only the stock's refusal showed that a row was faulty.

**Fix.** Rows of pools that exist and get rules are judged by reads first. A pool with a faulty row gets neither rules nor units. A row can still fail later, if a write gets no answer or all of its units were between partitions, and its error then says that the rules are set.

**Test.** `a_pool_keeps_its_rules_if_one_of_its_rows_fails`.
