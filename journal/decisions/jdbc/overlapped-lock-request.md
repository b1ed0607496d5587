# A lock request overlaps its update

Status: current.

**Problem.** On MariaDB and MySQL, an update by a secondary unique key takes three steps in series: a query locks the row and reveals its primary key, the update runs,
and the coordinator grants the lock. The stock branch of the Spring checkout does that three times while it holds a connection, which [limits the rate](../../measurements/spring-checkout-bottleneck.md).

**Roofline.** The count [must wait for the grant](statement-waits.md), and the request needs the key. So a statement takes at least one wait, and the query too unless the key is known.

**Decision.** If the wrapper can compute the row's after image, it sends the request after the query, and runs the update while the request is under way. The request is the one that would have followed, with the same marks.
A declined one is not repeated: the step rolls back and queues, as before. A branch with pending reads keeps the old order, because the request after the write validates them too.

`KeyHints` remembers the integer primary key that a statement found for a unique value, in 262,144 entries of 8 bytes for each data source. With a hint, the request precedes the query.
A hint is stored only if it predicts the row's locks and marks exactly, because a missing mark would cost the commit another wait. It is removed when the statement finds another row or none,
and ignored if it is no value of the table's primary key, as after DDL or a hash collision.

Safety does not depend on the prediction. The step still confirms the locks of what it has written, which then normally sends nothing. The number of requests and log records is unchanged.
A wrong hint costs one request and a surplus lock, or one replay if that lock is taken.

## What each change gained

A temporary patch gave each branch of one deployment a random variant, so that all met the same noise. It ran `scripts/bench-checkout` once on 14 cores of a busy host, over loopback with fsync,
and the audit found no violation. The figures are medians of 3 s, from the stock branch's first write to its vote. The hints had seen only 29,000 checkouts, and 40% of the updates had one.

| Variant | At 131/s, in ms | At 783/s, in ms | The request thread's CPU at 783/s, in µs |
|---|---|---|---|
| As before | 8.57 | 26.3 | 1,411 |
| [Prepared on the server](server-prepared-writes.md) | 7.41 | 24.6 | 1,149 |
| Also the request during the update | 6.47 | 23.1 | 1,176 |
| Also the hints | 6.17 | 22.3 | 1,191 |
| The wallet's branch, which no variant affects: lowest and highest | 4.46, 4.75 | 15.1, 15.5 | 651, 666 |

So the hints' gain at the low rate is within the noise of one interval. Their variant was the fastest in each of the last 12 intervals.

## Other options

| Option | Verdict |
|---|---|
| Overlapping a `SELECT ... FOR UPDATE` by primary key with its request | The query could block on the holder's database lock, where the coordinator detects no deadlock. [`SKIP LOCKED` avoids that](overlapped-locking-read.md) |
| An answer of the leader before the fsync | Not built. Without a quorum round, a replaced leader could let a locking read return an undecided value. With one, only the fsync is saved |

**Wrong guess.** I first sent every request of the wrapper through the new form of `acquire`. The fixture of `ReadValidationPropertyTest` takes the last argument for the lock wait, and no longer decided its writers.

**Tests.** `StatementWaitTest`, from `requestOverlapsAnUpdateByUniqueKeyOnMysql` on, `HintedUpdateTest` and `KeyHintsTest`.

## While the pool is exhausted, the first request precedes the borrow

**Problem.** At the peak on 20 cores, 4.5 cores were idle. In a thread dump of the stock service, 26 threads waited for the pool and 52 for a grant.

**Decision.** While `PoolQueue.isExhausted`, a branch that starts with a hinted update waits for that lock without a connection, as one that names a primary key always does. The branch then holds its connection during two waits instead of three.
The update still verifies the hint and confirms what it has written. A wrong hint can now also make the branch wait for the holder of its surplus lock.

Variants alternated in steps of 1.6 s within one deployment, in random order, with the pool scaled to the cores. Both ran over loopback with fsync beside other work, and no audit found a violation. The figures are means, with the lowest step in parentheses.

| Cores; pool; open checkouts; steps | Overlapped (/s) | Before the borrow (/s) |
|---|---|---|
| 10; 20; 60; 6 | 626 (513) | 640 (540) |
| 10; 20; 120; 6 | 599 (446) | 633 (497) |
| 20; 40; 80; 8 | 1,217 (1,094) | 1,240 (1,134) |
| 20; 40; 160; 8 | 1,338 (1,163) | 1,391 (1,243) |

The gain of 2 to 6% has the same sign in all four rows, and is smaller than the spread of the steps. The runs on 20 cores sent every hinted first request early, whatever the state of the pool.

**Test.** `ExhaustedPoolHintTest`.
