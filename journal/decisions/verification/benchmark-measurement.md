# Measuring from the history, and running on several machines

Status: current.

## Figures come from records, not from live counters

What a subset excludes depends on when each database finished draining, and whether a commit counts depends on whether it
settled. Neither is known while the load runs, so live histograms cannot give the specified figures. Workers only append
records. The controller reads them twice: once for the drains and the blocked locks, once for everything else.
`HistoryAnalysisTest` checks each figure against a synthetic history with a known answer.

The specification leaves some cases open. Each is decided so that a real failure cannot hide:

| Case | Choice | Rejected |
|---|---|---|
| The client gives up on a begin after 900 ms | The load raises that to 5 s, and a failed begin is charged until the next success | Using the failure's own latency, with which `max_begin_ms = 2000` could never fail |
| A database that is offered nothing | An outage starts with the first transaction that should have committed | The plain gap between commits, which fails idle phases |
| The `follower` of one group leads others | Its failure counts as a leader failure | Going by the target's name |
| `backlog_count` is in transactions, but coordinators count branches | The threshold is multiplied by the expected branches per transaction | Comparing with branches, which kills about 40% early on the checkout mix (calculated) |
| A drain overlaps another fault of a database | Those branches belong to the other fault's drain | Charging them to both, which fails a follower restart during a ten-minute outage |
| `max_duplicate_phase_two_share` over several drains | The worst drain | The sum, in which a large drain hides the others |

A weakness of the last choice: a drain of a few hundred branches makes the share noisy. `mixed_faults.toml`, which does
not bound it, measured 0.33 with memory participants and 1.6 with SQLite at scale 0.1.

## Several machines

The user must not need a remote shell, and no machine may accept arbitrary commands. Two designs were considered.

1. Every machine runs the same schedule, and they exchange barriers and results through a shared board. Each step,
   each fault target and the saturation search would need an agreement protocol, and a rebooted machine would have to
   find its position in the schedule.
2. One controller calls a fixed `Host` interface on each machine: start your coordinators, apply stage S of fault N of
   *your* copy of the workload. A run on one machine calls the same interface directly.

The second was built. It has one code path for both cases, and a rebooted coordinator machine needs no memory: the
controller's next poll finds its nodes not started and tells it to start them as non-founding. The first distributed
test replaced a coordinator machine in mid-run this way.

Database exports and audit trails, the bulk of the evidence, stay where they are, and each database is checked on its own
machine. The transactions and deliveries do travel to the controller, because a settle time joins the two.

## Saturation

The first search warmed up once for 10 s and trusted every failed step. On 6 busy cores the warm-up was cut short by its
own backlog, the next steps measured the JIT compiler (p99 386 ms, then 105 ms, both at 1,200/s), and the search never
tried that rate again. Now the warm-up repeats at half the rate until it passes, and the upper bound is retested after each bisection.
