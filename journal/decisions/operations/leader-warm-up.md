# Starting warm

Status: current.

**Problem.** A restarted node has only followed, so its first group [stalled for half a second](staggered-transfers.md), and its compilers took 2.4 cores at full size. In the first 25 s of a full-size run, up to 42% of
the transactions rolled back. The first lock queue and the first snapshot of a run also load classes and discard compiled code on every node.

All runs are on 10 cores of a busy machine, with three replicas, fsync and loopback. None had a safety violation.

## A warm-up in the node

| Option | Verdict |
|---|---|
| An embedded cluster with the real client | Not built. It would cover Raft and the sockets too, but a production node would open ports and files for it, and compile a client |
| Before the node listens | Not built. It lengthens an outage of all nodes |
| Three groups on virtual time, on one thread, as soon as the node listens (28563ece) | The tables below measure this. After a restart of all nodes it takes processors from the elections and the first begins. The black-box check then had a begin of 3.2 s, on a machine with a load average of 100 |
| **The same, once the node has followed all of its groups for 2 s** | Chosen. A restarted node gets no group for 10 s anyway. A node that leads earlier, as in a new cluster, skips it |

The synthetic transactions include lock queues, deadlocks, timeouts, undos and snapshots, because the JVM omits from compiled code every branch that has not run.

A leader is killed and restarted under 6,000 or 8,750 checkouts/s with `memory` participants. A cell is the worst p99 of one second, around the return of the first group, and then the p99 of a typical second before it.

| Synthetic transactions | p99 (ms) | Processor time of the warm-up, with the compilers and the JVM's start |
|---|---|---|
| None | 261 and 60; 387 and 65; 393 and 65 | |
| 500 | 88 and 50 | 3.0 s for 300 |
| 1,000, once the node follows | 117 and 60; 77 and 45, and 172 at a later group | 4.9 s |
| 3,000 | 95 and 60; 91 and 35 | 10.6 s |
| 20,000 | 169 and 55 | 20 s |

So the stall was class loading and the interpreter, and not the lack of optimized code. **The node runs 1,000,** which took 1.3 s on its thread in one restart. A node with under three processors skips them.

The warm-up does not help the survivors of a failover. The second of the kill had a p99 of 300 to 430 ms with and without it, in runs whose processes were all still compiling.
With the chosen trigger, the black-box check passes, and its longest begin took 1.5 s.

| Per node, in one run of the deadlock storm, with a warm-up at every start | None | 500 | 3,000 |
|---|---|---|---|
| Classes loaded from second 5 to 14 of the JVM, in which the load starts | About 490 | About 200 | About 230 |
| Deoptimizations in the load's first second | About 20 | About 25 | About 40 |

More transactions let the second compiler optimize for the synthetic load, and the real one then discards that code. The first snapshot loaded 126 classes in those runs, so the warm-up now captures two.

## The start of all processes

`checkout.toml --scale 0.25 --rate 8000` with SQLite at 156da38d, with the options in every JVM. A cell is the commits per second in the first three intervals of 5 s.

| JVM options | Runs |
|---|---|
| None | 1,262, 4,678, 6,537; 1,097, 4,060, 6,719; 233, 1,241, 4,662; 944, 3,351, 5,501 |
| JDK 25's ahead-of-time cache, with the profiles of one run of the same workload | 1,031, 3,502, 5,730; 1,116, 2,727, 5,100 |
| `Tier3DelayOn=1`, `Tier3DelayOff=0` | 741, 2,516, 5,264 |
| `TieredStopAtLevel=1` | 4,707, 5,991, 5,690 |
| `FreqInlineSize=100`, `InlineSmallCode=1000`, `MaxInlineLevel=9` | 1,790, 6,677, 8,050; 821, 1,934, 2,502; 1,306, 5,625, 7,307 |

- **The ahead-of-time cache gained nothing.** The whole run was 3 s shorter, probably by the processes' start. It holds no compiled code in JDK 25, and it needs a training run for each JDK build and class path.
- **The cost is the profiling code and the second compiler,** since the first compiler alone commits four times as much at first. It then stays below the offered rate.
- **Less inlining halves the compilers' time.** On the warm-up's transactions in a loop, the other threads took 10.6 and 10.1 s instead of 22.4 and 20.4. The warm code took 42.8 and 40.8 µs per transaction instead of 39.2 and 41.6.
  **At full size it gained nothing,** in one run each: rollbacks were normal after 20 s with the options and after 10 s without, and a checkout took 903 against 872 µs. So no JVM uses them.

## What stays

The rollbacks of a cold start are branches that fail at the slowest service. Those JVMs belong to the application. Refusing begins instead would also refuse the transactions that do not use the slow service,
and was not tried.

The first lock queues of a run still take about 4 s to reach their rate on 10 busy cores, even with warmed nodes. Every stage is about ten times slower in the first second, also in the services and the load process.
