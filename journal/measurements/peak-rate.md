# The peak rate with SQLite

**The target of 31,000 to 40,000 checkouts/s at a p99 of 50 ms was not reached, and no `--saturate` run belongs to this entry.** It records where the time goes.
[sqlite-service-cpu.md](sqlite-service-cpu.md) has the later work on the services, and [phase-two-pacing.md](../decisions/coordinator/phase-two-pacing.md) that on the backlog.

## Why the rate fell after release 0.1

`checkout.toml --scale 0.1` at 2,000/s, 11 cores of a busy machine, loopback, fsync on; one profile of each. A low rate and a busy host inflate every figure.

| µs per checkout | dbde1d7 | Before the changes of 0.4's speed work |
|---|---|---|
| Services | 780 | 1,330 |
| Three nodes | 1,040 | 1,060 |
| Load | 210 | 260 |
| p50 (ms) | 38 | 135 |

The services account for the added CPU. Of their 1,330 µs, stack walks took 9%, preparing and running the checkpoint query 7.5%, the schema version 4.5%, and
migration keys, which SQLite does not have, 1.4%. Phase two rose from 44 to 92 µs, with two more commits per batch for checkpoints. The rest is spread
over the wrapper, and is mostly [allocation](../decisions/coordinator/branch-allocation.md). The rate is limited by latency before it is limited by CPU, so the waits and their batching count as much.

## Roofline

One warm thread, 1 KiB pages, no sync, in µs of CPU.

| Work | µs |
|---|---|
| A bare autocommit update | 9 to 11 |
| Begin, before image, update, undo insert of 60 bytes, commit | 17 to 19 |
| The same with a record of 150 bytes, which splits pages more often | 25 to 28 |
| The schema version query; three plain pragmas instead | 2.5; 2.2 |
| The checkpoint query from the statement cache | 1 |

So the SQL of a checkout has a floor of about 110 µs, and its frames, at 10 µs per send, one of about 80. Under load, SQLite's native code takes two to three times its floor,
because each branch finds the caches cold. A branch makes 8.9 `write` calls and writes 4.8 KB, with phase two and checkpoints.
`SqliteStatementCountTest` pins its statements: seven for an update and six for an insert, none of them prepared anew.

| Part of the services' CPU after the stack walks were shortened | Share |
|---|---|
| SQLite, with its system calls | 34% |
| The wrapper | 22% |
| Sockets and wake-ups, with Netty | 26% |
| Client and protocol code | 10% |
| Test kit, pool, driver and collector | 7% |
| Phase two, contained in the rows above | 8% |

## On 32 cores

Steps of 4 s after 24 s of warm-up, loopback, fsync on, one run each, before the allocation was reduced. Cores are those at 20,000 offered checkouts/s.

| Variant | Cores that the host took | Highest commits/s | p50, p99 at 12,000/s (ms) | Cores of the service loops; of their collector |
|---|---|---|---|---|
| 15 loops | 2.6 | 14,300 | 92, 418 | 11.4; 2.5 |
| With huge pages | 5.2 | 15,400 | 115, 224 | 10.1; 2.3 |
| With three connections for branch calls too | 6.9 | 13,500 | 234, 542 | 10.9; 1.2 |
| The same with 20 loops | 0.1 | 17,100 | 84, 174 | 11.0; 3.5 |
| 15 loops in three processes, huge pages | 0.2 | 18,900 | 57, 98 | 13.8; 0.3 |
| 20 loops, two connections, huge pages for `malloc` too, 6 groups | 0.1 | 22,800 | 41, 71 | 17.4; 0.2 |

The last row costs the loops 870 µs per checkout. With the reduced allocation, a sized heap and the shorter protocol, a later run cost 590 µs at 19,400/s.
The host took 8 to 23 cores during that second series, so it shows no rate and decides nothing between its variants. In all of its runs the median branch waited
1 to 9 ms for its loop, and 24 ms or more for its grant.

## Changes of the benchmark itself

They change no workload and no check. Their gains were not separated, and the first table is the only evidence for them.

| Change | Reason |
|---|---|
| The service process gets a young generation by its loop count, in huge pages that are touched in advance | G1 kept it small to meet its pause goal, and under overload spent up to 3.5 cores on collections. It took at most 0.3 in the second series |
| 20 of 32 processors are service loops, not 15 | The busiest of 15 loops was 96% busy below 20,000/s |
| One connection for branch calls per load thread, and a server thread per ten loops | One thread received all calls, and was 44% busy at 13,000/s |

## Draining a backlog under load

One SQLite database with audit triggers, 6,000 branches/s of which a third roll back, and phase two blocked for 40 s; 11 cores of a busy machine, one run.

Without new branches, a backlog of 120,000 drained in 8.3 s, at about 19 µs of CPU each. That would be 70 s for 3.6 million. **Under the load, the backlog of 240,000 still grew by
2,700/s** until the load ended. Phase two got 11% of the process's samples and the branches 47%. By the code, two things combine:

- The window grows only while a batch's latency is within 15 ms of the lowest one. That latency includes the waits behind branches on the busy loop, so the window stays near its minimum.
- Undos go first, at eight times the cost of a deletion. While old undos remain, they use the allowance of the arriving commits too, whose records accumulate.

A drain of 180 s needs half of that loop beside the 57% that its branches take, so it needs cheaper branches too.

I tried giving the backlog at least as much of each batch as the arrivals, once the slow start has ended. In one run beside a build, the backlog stayed at 260,000 instead of growing,
but commits fell from 4,000/s to between 3,000 and 3,900. That only moves the shortage, so it was dropped.

The next step is to size the window by the time that the instance reports for
applying the batch. It was not built, because a busy machine cannot show what it costs the p99.

## Rejected by reasoning

| Option | Reason |
|---|---|
| Holding undos to form larger batches; about 3% | An undo holds locks, and a hot row would wait for it |
| Remembering SQLite's `foreign_keys` and temporary schema per connection; about 2% | Code that uses the pool directly can change both |
| Turning off the driver's autocommit check; 10% of the floor, about 1% of the total | It needs the driver's own classes |

## Saturation of a3bfd28b against 5c106b41

`checkout.toml --saturate --duration 10` with SQLite, in three alternating pairs on 32 cores, over loopback with the coordinators' fsync on. No run had a safety violation.

| | 5c106b41 | a3bfd28b |
|---|---|---|
| Settled per second at a p99 of at most 50 ms | 4,156; 8,555; 9,444 | 8,660; 11,144; 9,271 |
| Total CPU per checkout (µs) | 2,700; 2,110; 1,981 | 2,033; 1,776; 1,943 |
| Coordinators' CPU (µs) | 733; 554; 515 | 574; 471; 539 |

The medians differ by 8%, which is within the range of the old runs and includes the test kit's own changes. **So no gain is shown.** Every run ended at a p50 near 30 ms with half of the cores idle, so latency and
not CPU limits this figure. At these rates the batching waits are as long as in 0.3, and are the first thing to change.

## Saturation of 8ae4dcde against 5c106b41

The same command, after the [latency budget](../decisions/runtime/latency-budget.md) and the [cheaper services](sqlite-service-cpu.md). The confirmation measures 5 s. Steal is the CPU time that the host took.

| Commit | Seed | Settled/s | p50 (ms) | p99 (ms) | Total CPU (us) | Coordinator CPU (us) | Floor (ms) | Violations | Steal / wall (s) |
|---|---|---|---|---|---|---|---|---|---|
| 5c106b41 | 92701 | 2,969 | 25.7 | 40.4 | 3,028 | 911 | | 0 | 413 / 231 |
| 8ae4dcde | 92701 | 18,608 | 31.2 | 49.5 | 1,267 | 335 | 0.50 | 0 | 35 / 194 |
| 5c106b41 | 92702 | 8,368 | 30.1 | 47.0 | 2,115 | 561 | | 0 | 13 / 145 |
| 8ae4dcde | 92702 | 17,618 | 27.7 | 44.7 | 1,315 | 351 | 0.49 | 0 | 9 / 182 |
| 5c106b41 | 92703 | 9,461 | 30.3 | 47.5 | 1,913 | 496 | | 0 | 1 / 150 |
| 8ae4dcde | 92703 | 14,297 | 26.5 | 43.1 | 1,499 | 424 | 0.61 | 0 | 44 / 97 |

The medians differ by a factor of 2.1, and the pairs by 6.3, 2.1 and 1.5; steal distorts the first. The target was 3.5. The gain includes changes to the test kit.
