# What the long runs found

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

## Open: a restarted node led without serving for 28 s

With memory participants, node 1 was restarted under a backlog of 3.4 million and got its leaderships back 15 s later. After
another 10 s its groups served nothing for 27.9 s, without an election. It happened in one of three complete runs.

- It was not the network: the machine's TCP timeout counters matched its peers', and its control connection kept working.
- It is unlikely to have been a stalled fsync: with a 34 s fsync the leader hands over, and the outage was 0.6 s.
- A full log fits. `LogRetention.isLogFull` holds above 768 MiB, the run's peak disk use was 1.0 GiB, and a leader without
  append capacity neither reads requests nor hands over. Snapshots are requested only when a segment is sealed, which may
  stop happening once nothing is appended.

It was not reproduced. Two changes follow from that reading, each with a test: a full log repeats its snapshot requests
with every batch, and a leader whose log has been full for a second hands over. The duration fits too: while nothing is
appended, only small batches fill the 16 MiB segment whose seal would have repeated an ignored request. The full-length
run has not been repeated since, so the cause is still a hypothesis. Until then, a leader handed over only for a stalled disk.
