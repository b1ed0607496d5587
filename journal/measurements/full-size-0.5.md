# Where a checkout's time goes at full size

## Questions

One 32-core machine cannot run 40,000 SQLite checkouts per second beside three coordinators, and its loopback interface has no round trip.

1. **What does a branch wait for at full size?** On release 0.4 it took over three times its limit, and nobody traced it.
2. **After each big change: how far is the checkout's p50 from its limit?** The aim is a factor of two.

The smallest cluster that has carried this load is 16 machines with 8 cores: 3 for coordinators, 10 for services and 3 for load.
