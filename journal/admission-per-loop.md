# One admission window per event loop, in units of work

## Problem

With many groups, an overload took commits to zero. Release 0.3, with 50 branches at 1,500/s on seven cores, committed 720 to 1,018/s with 3 groups, and nothing with 48. With four branches at 25,000/s,
96 groups fell to zero with 234,000 open transactions. Each group had its own window with a minimum of 64, and work left it after 1 s, so 192 groups admitted 12,288 begins a second at any congestion.

The ideal window is the capacity times the latency without queues. Anything that admits more than the capacity times the timeout commits nothing.

## Steps

The guess was that a minimum per node would suffice. It did not. The real runs have `memory` participants, 96 groups, 50 branches and 1,500/s offered, on eleven cores that other builds shared, at load averages of 20 to 85.
They are single runs, and the capacity varied by a factor of three. The simulated ones offer ten times the capacity of three nodes.

| Step | Real: commits/s in each 5 s of the step | Simulated, 50 branches: share of the capacity |
|---|---|---|
| Release 0.3's rules | 25, 0, 0, 0 | 0.01 with 48 groups |
| One window per loop; a transaction stays in it while it adds branches | 13, 0, 0, 0 | |
| The minimum and the idle limit count branches | 0, 0, 0, 0, at a load average of 85 | 0 with 12 to 192 groups |
| A loop's idle limit is 128, not 512; a lower delay target for many branches; no growth from the excess over the limit | 137, 0, 201, 452 | 0.41 with 96 groups |
| The delay includes the lateness of the loop's tick | | 0.83 with 96 groups |
| The log's latency counts for the branches beyond four | 140, 82, 283, 317 | 0.79 with 48 groups, from the step's start |

**The excess undid each reduction.** Long transactions stay in flight after the limit has fallen. One interval without congestion then set the limit from the work in flight, so it ratcheted up: 10, 155, 244.

**Most of the wait was not measured.** A frame's delay was its time in the request queue plus the loop's previous turn. With many groups the time goes to reading peers' messages, and to other loops on the same thread or processor. A late tick shows all of that.

**The first sample sets the mean size.** An average that started at four branches had reached only 19 of 50 when the step came, because each loop had seen seven commits.

## Rejected

| Option | Verdict |
|---|---|
| One window per node | Needs a lock or a hand-over between threads for each begin. The loops follow the processor count, as the capacity does |
| Slots that a group keeps for its own begins | The group that flushes first would starve the others. One queue serves all groups in order |
| A minimum of 16, or of 1 with a target that keeps rising | In the simulator, 16 lowered the worst latency from 5.3 to 1.7 s at 55 transactions per second and loop, and did not raise the goodput. A starved machine has delays at any load, and would refuse more |
| The duration of running transactions, projected to their end | Includes think time, so it would refuse long transactions on an idle cluster |
| One rule in place of the completion meter, the backlog count and the clients' windows | Not built. Each is the only one that passes a case of `AdmissionTest` or `OverloadTrial`, as [overload.md](overload.md) records |

## Costs

A burst of over 128 begins at a loop that has never had as many waits for the earlier ones, or for the window to double. That took 512 before, and still does on a node with one loop.

With few groups and 50 branches, the simulated nodes reach only half of their capacity, because the target of 12 ms holds the duration near half of the timeout.
