# A locking read overlaps its lock request

Status: current.

## Problem

TPC-C's New-Order took 5.2 times the bare driver's time on PostgreSQL, and 3.6 times with provisional results. Each of its 11 locking reads waited for its grant and then ran its query.
A profile and the server's log also showed that its two batches took a third of the time outside the waits.

## Roofline

The default mode has 14 [waits](statement-waits.md) in series, and provisional results have 3. A wait takes 0.55 ms at the floor of a quiet machine, and 1 to 2 ms while other jobs sync the same disk.
The bare driver takes 4 to 6 ms, and capturing adds six round trips. So the best ratio at a bare 5 ms is about 2.5 on a quiet machine, and **it exceeds 4.5 once a wait takes about 1.3 ms**, whatever the wrapper does.

## The locking read

On PostgreSQL under READ COMMITTED, a `FOR UPDATE` of one row by its key is sent with `SKIP LOCKED` while the request is under way.

| Outcome | Why it is safe |
|---|---|
| The query returns the row, and the lock is granted | The grant shows that the row's last writer is committed or undone. An undo needs the database lock that the query holds, so it preceded the query |
| The query returns nothing | The row is absent or locked. The original query runs after the grant, as before |
| The request is declined | The transaction rolls back and queues, as before. The row is not read early again for 1 s |
| The query fails | The error is validated like any other, because the lock did not precede it |

Without `SKIP LOCKED`, the query could block on the holder's database lock, where the coordinator detects no deadlock. `NOWAIT` would abort the transaction for a mere local writer.
`FOR KEY SHARE` does not block an update, so only the exclusive clauses qualify. MySQL is left out, because it met its target and its gap locks were not examined.

A transaction's first statement used to wait without a connection. It now borrows one first, unless the pool is exhausted or the coordinator does not answer.

## The batches

| Cost per transaction in the server's log | Before | Change | After |
|---|---|---|---|
| The query for the inserted lines | 2.5 ms after 1,000 transactions, and rising | Its generic plan dated from the empty table, and scanned it until the next `ANALYZE`. `KeyLookups` forces one lookup per key with `LATERAL` | 0.1 ms |
| Two assertions of the [code guard](../migrations/code-guard.md) | 0.8 ms and a round trip | A batch of up to 64 entries has the plan-time prefix instead | Under 0.1 ms |
| The write count, which covered the gap after those assertions | 0.25 ms | Such a batch needs none | 0 |

The two logs come from differently loaded cores; unchanged statements took about half as long in the second. The assertion remains where the server plans each entry or the driver merges inserts.

## Results

`scripts/bench-jdbc --databases postgresql --workloads New-Order --repeats 19` ran for the earlier and the new code at the same time, on the same 10 cores of a busy host, over loopback with fsync.
Each figure is one invocation's median, and the bare driver took 4.9 to 5.5 ms. The new code also has other changes of the same day, and the gain of each change by itself was not measured.

| | Before (ms) | Ratio | After (ms) | Ratio |
|---|---|---|---|---|
| Default | 41.1, 38.2, 37.3 | 8.30, 7.26, 7.26 | 38.7, 32.4, 31.8 | 6.35, 6.27, 6.16 |
| Provisional results | 22.3, 21.4, 24.8 | 4.47, 4.39, 4.70 | 19.6, 18.6, 21.7 | 4.02, 3.75, 4.01 |

Runs in series on that host were dominated by its load: 45.5 ms before and 24.3 after in one pair, and 31.2 before and 29.4 after in another, whose ratio rose from 5.36 to 5.87. With provisional results they gave 3.93 before, and 3.23 and 3.28 after.
**No run met the targets of 4.5 and 3.** Other jobs synced the same disk throughout, and a quiet machine was not measured.

## Not built

| Option | Verdict |
|---|---|
| An unlogged check after each locking read, and one acquire before the first write | The check must follow the query, so the two cannot overlap. By estimate it saves 2 ms of 20, and costs commits under contention |
| Writing a row during the request for its lock | It fails safety check 3 |
| `RETURNING` in the batch instead of a query | pgJDBC takes a round trip per entry once a result's size is unbounded. That was not verified or measured |
| Sharing the equal leading key columns in the query's predicate | A generic plan could then scan all rows of one large tenant |
| Overlapping the commit's request with the last batch or the search for orphans | About 2% each, by the profile |

The wrapper's own Java code takes a fifth of the time with provisional results, and its profile is flat. Much of it runs once per transaction, and is not compiled by C2 within the benchmark's 1,000 transactions.

**Tests.** `OverlappedReadTest`, `CodeGuardTest#functionThatPrecedesABatchLeavesNoRow` and `CodeGuardTest#batchReadsItsRowsFromTheIndexOfANewTable`.
