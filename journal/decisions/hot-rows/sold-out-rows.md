# One attempt answers the buyers of a sold-out row

Status: current.

This extends [failed-debits.md](failed-debits.md).

**Problem.** 5,000 buyers per second competed for 3,000 units on SQLite. Long after the last sale, 10,000 transactions were open, and 65% of the buyers failed instead of being rejected.

The code shows three loops that sustain this. They were not measured separately.

1. Buyers shared the check of a failure, but each still ran its statement and validated its read. That holds SQLite's only write lock for a coordinator round trip, which permits far fewer than 5,000 per second.
2. A buyer took its reservation before it queued. So the check listed the whole queue, and read its undo records 64 at a time. Above 10,000 holders the list is unknown, and the buyer waits for all of them.
3. The oldest waiter got a returned unit with no time left, rolled back, and returned it to the next oldest. That would explain the unsold units at full size.

| Option | Judgement |
|---|---|
| Cache "sold out" for some milliseconds | Wrong: a buyer that starts after a restock has committed would be rejected |
| Withdraw the reservation of a failed buyer | It needs a new log record, and each buyer would still cost an acquire and a statement |
| More permits for each row | The database lock is the limit, not the permits |
| **Queue equal debits before their acquire, and let one run for all** | Chosen. Its failure held at an instant within each waiting call, so the result is linearizable |

The queue exists from a debit's first failure until one succeeds with nobody waiting.

- Each success admits one more at a time, so a restock doubles the rate with each round trip, and one returned unit wakes two buyers and not thousands.
- After a failure that had waiters, the next attempt pauses for three times its duration, and at most 50 ms. Otherwise three instances would hold SQLite's lock all the time.
- The running debit may wait for a queued one, which no deadlock probe sees. A transaction whose undecided debit it awaits skips the queue. Any other stall of 200 ms doubles the number that run.
- Every wait for a row ends after half of the transaction's remaining time, which breaks the third loop.
- An adopted failure is not run in a replay either. So it applies only where a failed update has no lasting effect on later statements: in autocommit mode, under READ COMMITTED, and under InnoDB's REPEATABLE READ, where it omits the lock of the unmatched row.

The queue alone left the first seconds of the sale, in which the buyers filled the pool's queue and their shorter deadline put them ahead of other checkouts. So the debits of any one row now use at most half of the pool.
The same limit keeps a connection free for the holder of a MySQL row that must read a table's definition.

## Measurements

SQLite with `synchronous=NORMAL`, loopback, 24 or 32 cores of a machine that other work kept at the stated load average. One run each.

| | Load average | Open transactions when sold out | p99 of the buyers' outcomes | Other checkouts that commit |
|---|---|---|---|---|
| Release 0.4 | 33 | 10,000 | 2,068 ms | 0.938 |
| The queue of equal debits | 70 | 150 | under 1,000 ms | 0.988 |
| And the limit for each row | 90 | 300 to 1,100 | 376 ms | 0.924 |
| The same, on later code | 90 to 130 | 250 to 550 | 124 ms | 0.985 |
| And at most 32 reservations for a row with a queue; not kept | 60 | 270 to 400 | 251 ms | 0.984 |
| Without that limit | 65 to 105 | 800 to 6,000 | 1,454 ms | 0.755 |
| The same | 95 to 175 | 1,500 to 7,600 | 1,750 ms | 0.608 |

The workload requires 0.99, and no run has met that. In the two runs near 0.985, every failed checkout used the hot row's database, within the sale's first seven seconds.
In the last two runs that database stayed overloaded for the whole sale. The last one did not even sustain the 2,000 checkouts per second before the sale, so a run on a quiet machine must decide how much of this is the design's.

The limit of 32 was meant to keep queued buyers out of the client's admission window, whose refusals the log showed. It changed nothing measurable. Two leads are untried:

- An attempt that is blocked by undecided debits has no pause, and reads the holders' records while it holds SQLite's write lock.
- A success with nobody waiting removes the queue, so all buyers request reservations again until the next failure.
