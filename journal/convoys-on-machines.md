# Convoys on separate machines

## Questions

Convoys had run only on one machine, where twelve ledgers fill all 32 cores at 300 bundles a second. So these need more machines:

1. On the reference layout, at what rate is `combinations` on 24 ledgers and 160 validators prompt?
2. What fills first there, which twelve ledgers can't show?
3. At two thirds of that rate, what does it cost to lose the largest captain, the busiest host, a region, or the largest ledger?
4. What commits at twice and seven times the capacity, and how soon is all well afterwards?

The smallest cluster that answers them is the reference layout itself: 30 machines of eight cores, for about half an hour.
