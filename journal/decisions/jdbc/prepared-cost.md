# The cost of prepared mode

Status: current.

## The problem

The targets are 1.5 times the bare CPU in each database, and a higher rate than Seata. [The first version](prepared-branches.md#costs) had 1.63 and 1.75 times, and 645/s against 760. **Both targets are still missed.**

## The roofline

Whole runs on the shared host could not compare versions: two of them gave 1.29 and 2.29 times on PostgreSQL, the better one for the older code. So one client ran each variant of one branch in turn,
at about 100/s with fsync on, and read the server's CPU time from `schedstat`. The figures are medians, in ms. Each row adds to the one above.

| PostgreSQL, the wallet's three statements | | MySQL, the stock's three updates | |
|---|---|---|---|
| A local transaction | 0.67 | A local transaction | 3.4 |
| Prepare and commit, with nothing else | 1.11 | XA statements and the witness | 5.2 |
| Timeouts and the advisory lock | 1.25 | Setting and restoring the timeouts | 5.3 |
| The guard cursor | 1.38 | The checkpoint's query | 5.9 |
| The witness | 1.58 | A batch's position and checkpoint, as two statements | 8.7 |
| The checkpoint's query | 1.79 | Instead as one statement | 8.2, or 7.5 in an equivalent variant |

The database's own two-phase commit takes 1.5 to 1.7 times the CPU of such a short local transaction, because of its second sync. The order service has two local commits, so it pays less for that.
Still, 1.5 times leaves almost nothing for the timeouts, the guard, the witness and the checkpoint, and each of those keeps a promise.

## Changes

| Change | Gain by itself |
|---|---|
| MySQL stores position and checkpoint with one statement, also for undo records | One sync per checkpoint; the table's last row |
| The commits of 100 ms share a checkpoint (P9); removed again | At 94 commits/s, about 80 batches a second had stored one each; now about 10 do. At 200/s, PostgreSQL went from 4.73 to 4.30 ms and MySQL from 5.02 to 4.67, in one run each |
| A branch omits its checkpoint query if another has run one since it began | Up to one round trip; not timed. Every branch that begins after a restore is still refused |
| No `setAutoCommit` without a change, and `executeUpdate` for the witness | Three round trips with Connector/J, which only the server's general log showed. `MysqlPreparedTest` pins the remaining seven |
| Up to eight connections for a batch, instead of four | Not timed by itself. With eight and before P9, phase two still occupied MySQL for 45 to 85% of the time at the peak |

A checkpoint must be durable after the commits and before the log settles them, or a copy without them could take over. These options save its sync:

| Option | Verdict |
|---|---|
| Store it without a sync, before the commits | Rejected. A copy with the checkpoint and without the commit would keep a prepared transaction that no command ends |
| Store it every 100 ms, and settle at once | Rejected. A copy of that age would lose commits without an error |
| Delay batches | Rejected. Row locks last until the commit |
| **Store it with every batch** | Chosen |
| Report the commits as applied, and settle them with the next checkpoint (P9) | Built in eaba1122, and removed because [a restore could go unnoticed](../../bugs/jdbc/late-checkpoint-settles-lost-commit.md). The initiator also no longer waits for a log entry. The held results are leader state, and the witness makes a repeated commit harmless. A copy of the last 100 ms can take over; the commit is then applied to it again, or parked if it lacks the branch |

These were not built:

- Splitting PostgreSQL's prepare, so that the witness's insert has a cached plan, saved 0.04 ms for one more round trip. Reading the checkpoint in the begin saved 0.1 ms, about as much as sharing the query.
- Keeping MySQL's timeouts on a connection between branches would save 0.1 to 0.4 ms. It needs a pool in front of the pool, which would defeat a routing data source.
- A wrong guess was that the stack inspection of each statement matters. It has under 4% of a service's CPU samples. Another was that the leader defers the report's entry; it does not while an initiator waits.

## Result

One run with P9, on 20 cores of a busy host, with fsync on, over loopback, at `--time-scale 0.7`:

| | No coordinator | Prepared | Seata | Target |
|---|---|---|---|---|
| PostgreSQL CPU at 200/s (ms) | 2.48 | 4.16, or 1.68 times | 5.20 | 1.5 times: **missed** |
| MySQL CPU (ms) | 2.38 | 4.05, or 1.70 times | 5.28 | 1.5 times: **missed** |
| p50 and p99 (ms) | 9.3, 17 | 21, 30 | 34, 57 | |
| Highest rate (/s) | 3,240 | 964; its best step had 1,068 | 981, its best step | Above Seata's: **missed** |

The processors were 75% busy at that rate, and the databases took half of that: 8.0 ms per checkout, as much as at 200/s, whereas the bare ones drop from 4.9 to 3.2. Why they gain nothing from the load was not profiled.
On 10 cores, the JIT compilers were still busy after the warm-up, and both coordinators reached only 310 to 370/s.
One hot row had 34/s in a single run on those 10 cores, against 47/s for the first version on 14; the two were not run alternately.
