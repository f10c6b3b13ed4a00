# Full-size runs of 0.6.0

## Questions

One machine can't answer these. It holds twelve ledgers at most, and a killed process there keeps its unsynced writes.

1. [An earlier overload](convoys-on-machines.md#the-first-convoys) of 24 ledgers left pools short a minute later, and five more histories failed unread. Twelve ledgers didn't repeat that. Are units lost? How long does the network stay degraded, and why?
2. Does every certified booking survive power cuts under load: of validators' machines, of a gateway's, and of all at once?
3. Is `tessera` slower or dearer than under 0.5.0 at 25,000 a second, and does it carry 100,000?
4. What do 64 ledgers and 400 validators carry promptly, and what fills first?
5. On the release's last build, what rate do 24 ledgers keep up for five minutes, and where does the time go? What do four faults cost at two thirds of that, and an overload of twice as much?

The smallest cluster that answers them is the reference layout: 30 machines of eight cores. The power cuts need one small machine more, for a client that keeps its record. One set of machines serves the first four questions, for about an hour, and another the last, for half an hour.
