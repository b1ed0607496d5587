# One admission window per event loop, in units of work

Status: current.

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

## Many branches

The fourth and the last step estimated a branch's duration from the queueing delay and from the log. Both estimates were too high on a starved machine. With `overload_fifty_branches.toml` at scale 0.04 and 96 groups, the windows sat at their minimum while commits took only 1.5 of their 5 s.
The home leader sees the real time between a transaction's branches, so that replaced both. The estimate only caps it, to exclude think time.

| Rule | Real: commits/s in each 5 s of the step, at load averages near 50 | Simulated share of the capacity in the first 4 s; over 20 s (four layouts) |
|---|---|---|
| The two estimates | 67, 36, 19, 13 | 0.58 to 0.90; 0.64 to 0.87 |
| The same with twice the delay target | | 0.06 to 0.88; 0.71 to 0.88 |
| The measured time per branch | 110, 205, 106, 213, with up to 392 timeouts a second | 0.04 to 0.54; 0.65 to 0.87 |
| **The same, and growth divided by the square root of the size** | 136, 205, 252, 274 | 0.28 to 0.71; 0.71 to 0.86 |

The last real run still lost about 900 transactions to one overshoot at the end of its step.

### Windows that diverged

The cap on a branch's duration used the loop's own delay target, which falls as its window grows. So a large window measured less congestion than a small one, although their transactions waited in the same queues.
A trace of six loops showed windows of 6 and of 5,163 at the same time. The transactions of the large one timed out, and the small ones still refused begins after the step. The cap now uses the highest target in every loop.

`overload_fifty_branches.toml --participants memory --scale 0.4` with 12 groups on 14 cores, with fsync and on loopback, one run each. The builds also differ in other changes to batching.

| | Commits/s in the step | Rollbacks/s at most, of which 3% of the commits are scripted | p99 in the step | Commit share afterwards |
|---|---|---|---|---|
| The loop's own target | 2,647 | 594 | 4.8 s | 0.85 |
| **One target** | 3,221 | 109 | 2.5 s | 0.998 |

## Rejected

| Option | Verdict |
|---|---|
| One window per node | Needs a lock or a hand-over between threads for each begin. The loops follow the processor count, as the capacity does |
| Slots that a group keeps for its own begins | The group that flushes first would starve the others. One queue serves all groups in order |
| A minimum of 16, or of 1 with a target that keeps rising | In the simulator, 16 lowered the worst latency from 5.3 to 1.7 s at 55 transactions per second and loop, and did not raise the goodput. A starved machine has delays at any load, and would refuse more |
| One rule in place of the completion meter, the backlog count and the clients' windows | Not built. Each is the only one that passes a case of `AdmissionTest` or `OverloadTrial`, as [overload.md](overload.md) records |

## Costs

A burst of over 128 begins at a loop that has never had as many waits for the earlier ones, or for the window to double. That took 512 before, and still does on a node with one loop.

With one loop per node and 50 branches, the simulated nodes reach only 70% of their capacity, because the window holds the duration near half of the timeout.

## The workloads

`overload.toml` with phases of 30, 20, 3 and 15 s at scale 0.05, so 2,000/s and then 20,000/s, with `memory` participants on loopback and the log on a RAM disk. The eleven cores were shared, at load averages of 70 to 125.
No run collapsed, and none passed: each missed the commit share of the cold start and the p99 of 100 ms afterwards. The capacity followed the other load, so the share of the peak is unknown.

| Groups | Commits/s before the step | In each 5 s of the step |
|---|---|---|
| 12 | 1,943 | 5,432; 8,396; 10,714; 12,894 |
| 96 | 1,986 | 2,795; 2,937; 2,403; 2,878 |
| 192 | 2,049 | 2,948; 4,016; 6,252; 4,907 |

The unchanged file passed at scale 0.02 with 96 groups, where its step of 8,000/s was near the capacity.
