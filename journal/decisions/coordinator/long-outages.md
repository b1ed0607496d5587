# What the long runs found

Status: current.

Short runs on one machine passed. The first full-length runs on separate machines (8 cores each, 1 to 2 ms round trip)
found the following.

## The backlog limit did not limit

`backlog_limit.toml` went from 10.0 to 12.7 million branches while every new branch was refused, and the database stayed
closed for 87 s after its fault. A refused branch votes FAILED after its rollback, and a late vote queues the deletion of a
barrier.

| Option | Result |
|---|---|
| The coordinator ignores late votes of unknown transactions while the backlog is full | Bounded, but it leaks real barriers: 11 of 2,000 simulator seeds failed `BarriersOfEndedBranchesAreDeleted` |
| The client sends no vote if the branch's only request was refused for a full backlog | Peak 10,001,034, outage 1.0 s, 4,000 seeds pass. Chosen |

The bound therefore relies on the client. Other refusals still cost a log entry and a barrier deletion each.

## Undos in hash order

A new leader delivered inherited undos in the iteration order of a hash map, so each touched other pages of the database.
By itself, id order drained 207,000 orders from SQLite in 11.7 s instead of 17.7 s (one run each, side by side on a busy
machine). It uses a heap, because sorting millions of ids on the event loop could cause the next election.

## An overloaded database never recovered

After its outage, one SQLite database served almost nothing useful for 200 s. Its pool timeout equalled the transaction
timeout, so every branch that got the connection had already timed out. The benchmark's pools now time out after 2 s. The
wrapper also took the exhausted pool for an outage, and kept that assumption while idle, so the lock probes of check 5
failed minutes later.

| `database_outage.toml --scale 0.25` | Drain | Longest outage |
|---|---|---|
| First run | 462 s, mostly after the load | 199 s |
| The busy database alone on the fastest machine | Stopped: 3.60 million were left of 3.61 after 35 s | |
| The same with id order and the 2 s timeout; their gains were not separated | 127 s | 5.2 s |

## Clock drift looked like broken isolation

The first run reported 912 violations: those failed probes, and writes before another transaction's commit request, by
check 3. The clocks of the service machines ran 12 to 26 ppm slower than the load machine's, which is 10 to 22 ms in 14
minutes, and the offsets were measured only at the start. They are now measured every 5 s, and the same run reports none.
The first run's history was not retained, so its overlaps were not compared with the drift one by one.

## A restarted node led without serving for 28 s

With memory participants, node 1 was restarted under a backlog of 3.4 million and got its leaderships back 15 s later. After
another 10 s its groups served nothing for 27.9 s, without an election. It happened in one of three complete runs.

- It was not the network: the machine's TCP timeout counters matched its peers', and its control connection kept working.
- It is unlikely to have been a stalled fsync: with a 34 s fsync the leader hands over, and the outage was 0.6 s.
- A full log fits. `LogRetention.isLogFull` holds above 768 MiB, the run's peak disk use was 1.0 GiB, and a leader without
  append capacity neither reads requests nor hands over. Snapshots are requested only when a segment is sealed, which may
  stop happening once nothing is appended.

It was not reproduced. Two changes follow from that reading, each with a test: a full log repeats its snapshot requests
with every batch, and a leader whose log has been full for a second hands over. The duration fits too: while nothing is
appended, only small batches fill the 16 MiB segment whose seal would have repeated an ignored request. Until then, a leader
handed over only for a stalled disk.

The next two runs, one with each kind of participants, confirmed the reading. In the one whose logs I read, the restarted node handed over all its
groups a second after it had stopped serving, and the peak disk use was 1.0 GiB again. So the outage was down to 1.1 s, but the log still filled up.

**The root cause was a quadratic snapshot load.** It showed when nodes began to listen only after their replay, and this one took 62 s on one
core. A snapshot lists the 1.2 million pending undos in the order of a linear-probing hash table. Adding them in that order to a growing table with the same hash
function builds one long cluster. A group that is loading cannot take a snapshot, so it pinned the shared log for that minute. The reader now sizes its
tables first: `LargeSnapshotTest` reads 1.25 million in under a second instead of 50 s.

My first test used a table that was 74% full and passed without the fix. The cluster forms only if the source's first half leaves the half-sized
table below its threshold, and the second half then overfills it. That is why one run in three was hit.

## A database stayed unusable for 6 s after its outage

The undiagnosed 5.2 s outage recurred as 6.2 s, on the database that had been unreachable, right after its drain. Its pool's one connection was
in use for exactly four pool timeouts. I first suspected the pool's reconnect backoff, but the pool had never lost its connection.

A branch checked availability even when it already held a connection, and the probe then waited for a second one. The probe also took that timeout for
a further outage. With a larger pool, the same happens once the pool is full of such branches. Now a branch that holds a connection does not probe,
and an exhausted pool ends the outage. Both have a test in `DatabaseFailureTest` that failed before. That these two caused the 6 s is inferred from
the logs: the benchmark's SQLite pool was replaced in the same hour, so the reruns do not isolate the fix.

## The reruns

`database_outage.toml --scale 0.25`, single runs on machines with 8 virtual cores, 3.5 ms round trip, TLS and fsync. None had a safety violation, and all miss the latency bounds.

| Participants, machines | Code | Longest outage (ms) | Restart until it listens (s) | Drain (s) | p99 (ms) |
|---|---|---|---|---|---|
| Memory, 4 | Before these fixes | 1,162 | 2 | 37 | 268 |
| Memory, 4 | Listens after the replay | 491 | 62 | 90 | 332 |
| SQLite, 8 | Before these fixes | **6,235** | 2 | **251** | 427 |
| SQLite, 8 | And the probe fix | 193 | Not recorded | **216** | 456 |
| SQLite, 8 | And the sized tables and `journal/decisions/runtime/network-batching.md` | 448 | 6 | **256** | 255 |

The drain's bound is 180 s. With SQLite, most of the backlog (3.3 million in the last run) is still there when the load ends 200 s after the fault, and drains in
the next minute. The busy database's one writer probably has no time left beside 6,000 branches/s; I did not profile it.
