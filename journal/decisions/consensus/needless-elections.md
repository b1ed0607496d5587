# Needless elections in overload

Status: current.

**Problem.** Three 8-core coordinators had elections near 100,000 checkouts/s, with no fault. Each one costs a failover when
there is no capacity for it. One rising run reproduced it: one group changed its leader at 85,000/s, and that phase committed 0.87.

**Cause.** A build that logged every turn over 80 ms and every silence of a leader over 120 ms ran up to 150,000/s. It
logged 86 silences of up to 237 ms, against a timeout of 250 to 350. Those that I compared matched a long turn of that leader's loop: 15 to 130 ms
of input, then up to 200 ms in which its three groups applied and appended. A loop wrote to its sockets only at the end of
a turn. Long turns sustain themselves, since each collects the input of the next, and a collection of up to 84 ms falls into some.

| Suspect | Evidence against it |
|---|---|
| Collections alone | No pause reached 100 ms in the run with the election |
| Lost packets and TCP's 200 ms timeout | 2 to 8 retransmissions per second before the election, as in healthy phases |
| The disk | Heartbeats do not wait for it |

| Option | Verdict |
|---|---|
| A longer or adaptive election timeout | Slows every real failover, most of all under load |
| Heartbeats from another thread | Would hide a loop that is stuck |
| A limit on each turn's input | Needs fairness among hundreds of sockets, and smaller batches cost throughput when it is scarcest |
| **Heartbeats between the steps of a turn that has lasted 30 ms** | Chosen. It costs a clock reading per frame, and no timeout changes |

**Result.** A leader's silence is now 30 ms plus its longest single step or collection. With this change and the write intervals
of `journal/decisions/runtime/network-batching.md`, three coordinators had no election in nine runs that reached 115,000/s or more. That is weak evidence by
itself: the old code had them in two of six such runs. `LongTurnTest` checks the mechanism.

It was not enough for twelve coordinators after a tenfold step in load. They had over 100 elections while their heaps filled; that had
another cause, in `journal/decisions/coordinator/delivery-retransmission.md`.

Overload can still cause one. Seven later runs, with huge pages and early tenuring, had five, all beyond capacity. I did not diagnose those.

At 40,000/s, neither 30-minute run of `journal/testing/soak.md` had an election.
