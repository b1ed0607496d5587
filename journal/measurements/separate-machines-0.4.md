# Release 0.4 on separate machines

## Questions

One 32-core machine cannot answer these. Its loopback interface has no limit on packets, and its cores are too few for 40,000 SQLite checkouts per second beside the coordinators, or for twelve nodes.

1. **Does the batching hold on a network that is limited by packets?** With SQLite at 40,000/s, the p99 should be at most 120 ms; release 0.2 had 310 ms. A coordinator's power loss should keep begins under 1 s.
   This needs the 16 machines with 8 cores of that earlier figure: 3 for coordinators, 10 for services and 3 for load.
2. **Does the tier scale?** Twelve 8-core coordinators should carry three times the rate of three, and 500,000/s. This needs 12 coordinators and 8 load machines with `memory` participants.
