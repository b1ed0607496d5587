# Deadlocks and lock thrashing

Status: current.

## Problem

`deadlock_and_timeout_storm.toml` offers 1,000 and then 5,000 transactions per second to 32 rows, half of them in each
lock order, and requires 80% commits at the lower rate. The first real run committed 5.8%, with p99 at the 2 s lock wait
timeout. The first guess was a busy machine (p50 was 15 ms) or slow deadlock detection.

Both were wrong. `ContentionRun` drives the real coordinator on virtual time with no CPU cost, and it collapsed as well,
even with a 0.7 ms consensus round, where the rows are only about 30% utilized. Deadlock victims were 4% of arrivals
and most of the rest were refused. The cause was first-in, first-out order: a transaction that holds one row queues for its
second behind newcomers that hold nothing. Each newcomer then takes the row and queues in turn, so hold times grow with
queue lengths and queue lengths with hold times. One burst starts it, and it never ends.

## Options

Virtual time, seed 1, 20 s at 1,000/s and 10 s at 5,000/s, 3% business rollbacks. Each cell is for a consensus round of
0.7 / 1.5 / 3 ms. p99 covers all outcomes.

| Scheme | Commit share at 1,000/s | p99, ms | Commits/s at 5,000/s | p99, ms |
|---|---|---|---|---|
| Edge chasing, FIFO (the start) | 14 / 5 / 4% | 2022 / 2156 / 2189 | 60 / 56 / 67 | 2002 / 2003 / 2005 |
| Edge chasing, FIFO, queues limited to 15 ms | 96 / 88 / 60% | 30 / 60 / 140 | 926 / 606 / 339 | 96 / 110 / 129 |
| Wait-die, FIFO | 78 / 69 / 56% | 17 / 26 / 46 | 1420 / 858 / 423 | 31 / 52 / 99 |
| Wait-die, priority (commit c01ca42) | 78 / 70 / 56% | 17 / 25 / 43 | 1538 / 1093 / 688 | 28 / 43 / 78 |
| Wait depth 1, FIFO | 92 / 84 / 61% | 26 / 39 / 79 | 653 / 203 / 144 | 81 / 414 / 281 |
| Wait depth 1, priority | 94 / 88 / 72% | 24 / 39 / 84 | 1713 / 1201 / 754 | 117 / 169 / 213 |
| Edge chasing, priority | 99 / 99 / 80% | 28 / 66 / 704 | 1639 / 1154 / 722 | 321 / 320 / 356 |
| **The same, with the overload period** | **99 / 99 / 84%** | 28 / 66 / 444 | **1636 / 1154 / 726** | 317 / 320 / 345 |
| The same, without aging (final) | 99 / 99 / 84% | 28 / 66 / 444 | 1706 / 1127 / 726 | 313 / 324 / 345 |

- **Wait-die** refuses a waiter that is younger than the holder. It has the lowest latency, but misses 80% at every
  speed, because nearly every newcomer is younger than the holder. It would also abort half of all ordinary two-party
  conflicts or more, which are no deadlocks.
- **Wait depth 1** refuses a waiter whose probe finds the holder waiting (one line in `DeadlockDetector.handleProbe`).
  Alone it thrashes in overload, since the refused waiter is usually the one that holds a lock and needs an undo.
- **Short queues** work, but a 15 ms limit refuses harmless bursts on every row.
- **Priority** lets a request pass waiters whose transactions have fewer branches. It attacks the cause, and refuses
  nothing below capacity: the only failures are the 1% that are real deadlocks.

## Decision

Edge chasing with priority.

Only the home group knows a transaction's branch count. Sending it with every sync acknowledgement would cost the hot
path a field, and a second log command to reorder the queue. Instead the resource leader asks, unlogged, only when a key
is already locked, and logs the answer with the acquire. That delays such a request by one round trip between leaders,
while it would be waiting anyway. Admission counts only the waiters that the request would not pass.

A review proposed to delete that query and carry the count in the propagated context. The context flows only from caller to callee, so a
caller does not know the branches of its earlier callees. Responses would need a header, in every RPC framework, and a missing one would restore the collapse. The query stays, but [most requests now skip it](../hot-rows/convoys.md#the-priority-query).

A request that has not queued passes nobody, and reservations have no priority, so they cannot starve a writer.

Priority is strict. Two forms of aging were built so that no waiter could starve, and both collapse again, because long
waits restore the order that causes long waits:

| Aging | Result at 1,000/s and 3 ms |
|---|---|
| A head start of 256 / 32 / 12 waiters of the resource per branch (commit 81fdca4), 2 rows per database | 84 / 64 / 11% |
| A head start of 1,000 / 500 / 250 ms per branch, 16 rows per database | 82 / 5 / 4% |
| None | 83%, with 2 or 16 rows per database, and no collapse at a 12 ms round (24%, p99 0.7 s) |

The first looked fine on virtual time, with eight databases. A real run with two databases on an overloaded machine had a
p99 of 4 s, which led to this table. The cost of strict priority: on a saturated row, transactions that reach it at an
earlier step than others are refused or time out.

Lowering the standing-queue limit from 100 to 30 ms was expected to help and did the opposite (963 commits/s, p99 2 s):
queues drained, counted as new, and admitted another burst of a full second. A resource now stays in its overload period
for a second after such a refusal. By itself that cuts p99 near saturation (2,000/s, 3 ms) from 779 to 348 ms.

A real run then committed 86% but had a p99 of 1.7 s: the burst allowance of half a lock wait admitted requests that were
passed afterwards. A request that others may pass now gets the 100 ms limit. On virtual time, which has no stalls to
cause bursts, that only costs 1 to 2% of commits near capacity.

## Real runs

SQLite participants, `--scale 0.02` (the contended transactions do not scale), phases shortened to 12 s and 10 s, fsync on,
loopback, on a shared 32-core machine at a load average near 50. One run each, so the difference is partly noise.

| | Commit share at 1,000/s | p99 | Commits/s at 5,000/s | p99 |
|---|---|---|---|---|
| Strict priority | 86% | 1,744 ms | 1,064 | 350 ms |
| And no burst for a request that may be passed | 95% | 300 ms | 1,123 | 344 ms |

The second run met every expectation of the workload.

## Hot row

The flash sale's row commits 197 / 117 / 66 per second under every scheme, because the lock is held for four consensus
rounds (two later branches, the decision and the resolve) plus local work. 150/s therefore needs a round of about 1 ms.
Granting the next waiter when the outcome arrives, before the resource group has logged it, would save one round. It was
not built: that grant would not survive a failover. Reservable columns are the way past this limit. On the loaded machine above, with memory participants, the row
committed 113 per second, which misses the required 150, and the median unrelated checkout took 15 ms.
