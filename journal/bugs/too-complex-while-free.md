# Small bookings were refused as `too_complex` while a choice was free

**Found by** a model that listed the promises, and had written none of the code.

**How it showed.** Eight legs that each took any of seven rooms got `too_complex`, and not `sold_out`. So did legs with a free choice among their later options. The refusal is final.

**Cause.** The search took and gave back real units for every combination, in order, and stopped after 16 times the request's own work. Nothing in a request told whether that would do.

**Fix.** Under rules 3 the search reads each pool once, and then works on counts (`joint/search.rs`). After a dead end it goes back to the last leg that is to blame, and it tries no set of options twice.
Legs with `same_units` are matched unit by unit, and a state is what they still need (`joint/matching.rs`). So the states of a whole search can be counted from the request. Up to 4,096 of them, the search
has no limit on work, and its answer is exact. `too_complex` now says that the request is beyond that stated limit.

| Option | Against |
|---|---|
| No limit at all | Eight legs of 32 options are a packing problem with 10^12 combinations. |
| Refuse every request beyond the limit at once | Most are served by their first options, and programs send them today. They get 40,000 units of work instead. |
| Put the booking off | The next block would do the same work, and the key would never get an answer. |

**Measured.** In 7,500 random tight requests within the limit, the most work was 742 units. Of 7,500 with eight legs and no regard to the limit, 3 were `too_complex`, after 10 ms each.
Six hill climbs of 20,000 requests each then sought the worst case within the limit. They reached 1,045 to 43,951 units, the last in 12 ms in a test build, which is about what a search beyond the limit may take. That is no proof of a bound, and a far worse case turned up later, so [every search now has a budget](limit-multiplies-search.md).

**What is left.** Beyond the limit, a request can still be refused although some choice is free. Blocks of rules 2 keep the old search, in `joint/search_v2.rs`.

**Cost.** A leader still charges 16 times the request's work. The block counts the rest, and puts off an account that overruns.

**Tests.** In `inventory/tests/inventory/competing.rs`: `eight_legs_with_all_their_options_get_a_true_answer` and the two after it. The comparison with brute force there now runs under both rules.
