# Running the SQLite services on their clients' event loops

Status: partly superseded by [The peak rate with SQLite](../../measurements/peak-rate.md).

**Problem.** At 15,000 checkouts per second the services took 800 µs of CPU per checkout, five times
the cost of its SQL in a loop, with a p50 of 103 ms. A branch passed through the call server, a
carrier thread, the client's loop, a carrier again and the server again. The carriers waited for a
CPU almost as long as they ran (6.4 s per second against 7.6), and 120 HikariCP threads woke 14,000
times per second to add a connection to pools that were full.

Unless stated otherwise, figures are single runs of `checkout.toml` with a ramp and 20 to 24 s of
warm-up, on 24 of the 32 cores of a virtual machine whose other cores ran builds, over loopback, with
the coordinators' fsync on and `synchronous=NORMAL`. Differences under 15% are noise, and a run with
2.5 cores of steal tripled the p50. Service CPU is the sum of that process's threads.

## Threads

| Step, at 15,000/s | Service CPU per checkout | p50 | p99 |
|---|---|---|---|
| Virtual threads on shared carriers; a phase-two thread and connection per instance | 800 µs | 103 ms | 314 ms |
| Branches and phase two on 12 event loops, and the three changes below | 500 µs | 32 ms | 280 ms |
| Staggered checkpoints; call frames paced by their rate | 527 µs | 30 ms | 83 ms |
| Checkpoints written in ranges (and coordinators that no longer sleep between turns) | 558 µs | 23 ms | 56 ms |

**Decision.** Each database belongs to one event loop, which carries the clients of its instances,
and is the scheduler of the virtual threads of its branches and its phase two. The service's code is
still blocking JDBC. An acquire, its grant and the vote cross no thread.

Three changes went in with it, so their gains come from the profiles and not from separate runs:

| Change | Share of the profile before and after |
|---|---|
| The `unix-excl` VFS, when one process runs all instances of a database | `fcntl`: 4.3% to 0 |
| Phase two on the branches' connection, which keeps the page cache valid; one statement cache per connection instead of per instance | `pread`: 3.2% to 1.0% |
| `SQLITE_OPEN_NOMUTEX` | Mutexes: 1.9% to 0.4% |
| The loops themselves | Thread wake-ups and parks: 10% to 3%; HikariCP's borrow: 4.3% to under 2% |

The costs:

- JDK 25 selects a virtual thread's scheduler only through a private constructor. This is confined to
  the benchmark. The library gained two plain options, `setPhaseTwoExecutor` and
  `borrowPhaseTwoConnectionPerBatch`.
- A statement that blocks would stall ten databases. So database servers, `synchronous=FULL` and files
  that two processes share stay on the default scheduler.
- A loop that queues for a lock behind one of its own virtual threads never wakes. The first version
  had that hazard on the delivery recorder while phase two was blocked; it was found by reading, not
  by a run. The library's phase-two warnings still share the logger's lock with the client's loop.

One process per core would need no private API, and would compile the same code 15 times.

## Checkpoints and the coordinators' fsync

With the CPU fixed, p99 stayed at 280 ms. A probe that syncs 4 KiB beside the run spent 18% of its
time in fsyncs of over 5 ms, up to 55 ms. All 120 databases reached the checkpoint threshold within
the same seconds.

My first guess was bandwidth, and I counted pages to reduce it: a commit writes 2.9 pages of 1 KiB,
of which 1.9 are the undo table's, and 512-byte pages would save a third of the bytes for 0.9 more
pages. But the disk took 600 MB/s with a probe p99 under 2 ms. What hurts is one large request queue:

| Syncing 20 MB of 4 KiB writes | Time per file | Worst probe fsync |
|---|---|---|
| One fsync | 16 ms | 17 ms |
| In ranges of 1 MiB | 18 ms | 3.2 ms |
| In ranges of 256 KiB | 24 ms | 0.7 ms |

The first threshold of each database is now random, and the checkpointer syncs the WAL and the main
file in ranges of 512 KiB before SQLite does. The probe's p99 fell from 33 ms to 15 ms with the first
change and to 3.6 ms with the second. Every byte is still synced, in SQLite's order.

## The flash sale

`flash_sale.toml` at scale 0.25, shortened to 24 s of control and 14 s of sale.

| Step | Exclusive lock, commits/s | Unrelated p99, control and sale |
|---|---|---|
| Before (an earlier measurement) | 49 | |
| Loops, with databases placed by offered load | 108 and 119 | 26 and 44 ms |
| A heap that does not grow, without huge pages | 139 | 18 and 44 ms |
| The same with `--reservable` | 4,845, every eligible one | 18 and 22 ms |
| Exclusive, later, on 11 loops; no frame delay under 50,000 calls/s | 123, and 106 in a sale of 42 s | 30 and 53, 33 and 63 ms |

The last row is worse in the control phase too, where an acquire took 1.7 ms instead of 1.2 ms. The
other cores were busier, and no commit was found that explains it; that was not confirmed by an
alternating run. The shorter frame delay showed no gain by itself. No run reached 150/s.

The heap had grown to 16 GB, and loops stalled for 8 ms at a time, which is what the first touch of a
huge page costs on this machine.

The hot database's writer was not the limit, so reservations are not combined into one commit: its
loop serves 6,000 branches per second with a mean queue delay of 0.09 ms. The lock is held for two
further branch calls of 2 ms each, of which the acquire takes about 1.4 and the sockets 0.35, and for the
decision. The exclusive sale's p99 comes from its first seconds, in which every process recompiles
for the refusal path.

`deadlock_and_timeout_storm.toml`, with phases of 8 s, passed with an unrelated p99 of 40 ms (limit
75), 94% committed (80%) and 640 commits/s in overload (100).

## Cold starts

Started at 20,000/s without a ramp, the system committed nothing for over 20 s, with 160,000 open
transactions. The backlog was in the services, where the coordinators' admission control cannot see
it, and every branch that ran belonged to a transaction that later timed out. An instance now refuses
first branches while its calls queue.

| Signal | Commits/s in the first four intervals of 5 s |
|---|---|
| No shedding | 720, 0, 0, 45 |
| Each call's queue delay | 1,426, 53, 1,691, 23,197 |
| **Its moving average** | 1,489, 1,991, 11,149, 18,658 |

The shedder watches the minimum delay of a window, and a loop that has just emptied its task queue
starts a call at once while seconds of replies wait in its sockets. The branch's whole duration or a
limit on open branches would also count lock waits and failovers, and refuse work that can succeed.

## Sharing 32 cores

`journal/measurements/peak-rate.md` supersedes this section's loop count, and the heap without huge pages.

A process has one loop per database, up to 15/32 of the processors. One loop per six instances, the
first rule, left a small topology with a single thread.

One run each, warm, at 20,000, 25,000 and 30,000/s for 7 s each, before the shedding:

| Service loops | Loops per coordinator | p50, ms | p99, ms |
|---|---|---|---|
| 16 | 2 | 35, 41, 62 | 171, 307, 203 |
| 12 | 2 | 20, 34, 44 | 248, 341, 174 |
| **15** | **3** | 18, 23, 28 | 96, 146, 71 |
| 16, with huge pages for the heap and `malloc` | 2 | 20, 30, 181 | 48, 1,209, 1,175 |

Two more runs (12 and 4, 20 and 2) had 8 to 11 cores of steal and never left the cold start.

## What remains

A branch costs its loop about 110 µs: SQLite and its writes 39%, the client's two sends 15%, the
wrapper and the driver's Java code about 25%. The same branches take 32 to 60 µs on one thread without
a network, so much of the rest is cache misses. 40,000/s would need 18 cores for the loops alone.

| Not built | Expected gain |
|---|---|
| Group commit | 12% at 40,000/s, where a grant reply covers two or three branches; it needs a savepoint per branch |
| Skipping the driver's autocommit check | 3%; it needs the driver's internals |
| Computing an insert's image instead of RETURNING | 2% |
| A 16 MB page cache | Tried on one thread; lost in the noise |
| Holding a vote for the connection's next acquire | 4%, for up to 3 ms on every commit and every hot row |
| A socket per loop for branch calls | Saves two hand-offs and adds a send per branch |
