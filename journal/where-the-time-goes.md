# Where the time goes

## Questions for many machines

One machine can't answer these, since its validators, gateways and generator take each other's cores, and its peers speak TCP over loopback.

1. On the reference layout, how does a booking's wait divide into stages, on 24 ledgers and on three, both at a rate that is carried and at one that isn't?
2. Why does `tessera` turn work away at 100,000 a second with 30% of its CPU idle, amid hundreds of calls for another leader?

The smallest cluster that answers them is the reference layout itself: 30 machines of eight cores, for about half an hour.
