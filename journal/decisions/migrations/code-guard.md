# PostgreSQL checks stored code when it plans a statement

Status: current.

For statements without stored code, this supersedes the fingerprint of [bug-suspected-k18](../../bugs/jdbc/suspected-k18-replaced-function.md) and the write count of [database-cost.md](../../measurements/database-cost.md).

## Problem

Each statement of a branch first locked its relations and compared a fingerprint of all stored code, in a round trip of its own. In the Spring checkout that took
9 of PostgreSQL's 31 round trips, 47% of its CPU and 1,881 buffer accesses, where the bare SQL takes 12 round trips and 62 accesses. Its cost grew with the catalog: 7.7 times
the bare CPU with 1,000 functions and 300 views. [Local queries](new-overloads.md) needed the same check.

**Roofline.** Hand-written undo with guards costs 1.3 to 1.5 times the bare CPU, and no further round trip.

## Design

A cached plan keeps its name resolution. So a statement can begin to call a function only when it is planned again, and a check that the planner folds runs exactly then.
`quorate_find_code` decides whether the statement's own names reach any stored code. It compares no version, so unrelated DDL fails nothing, and the text of a statement never changes.

Because no stored code can run, such a statement needs no relation lock, no second check before the commit, and no count of written rows.
A batch of writes [without the prefix](../jdbc/overlapped-locking-read.md#the-batches) is the exception, and keeps the count: see [testing-guards.md](../../testing/testing-guards.md).

| Position of the check | Verdict |
|---|---|
| A leading or trailing statement with a plan-time check | Rejected. pgJDBC prepares one part of a script again when its parameter types change, and PgBouncer shares parts by text, so the two plans can have different ages |
| `OFFSET check()`, or in `RETURNING` | Rejected. The planner folds the target list first, so a writer that is declared `IMMUTABLE` ran once from a new default. `OFFSET` also needs the end of the query parsed |
| A literal of an array of a domain, whose constraint the parser evaluates | Not built. Instances of 0.3 would count that domain for every statement |
| **A materialized common table expression, referenced only by an unused one** | Chosen. It is planned before every other part and never executed, and it is a mere prefix |

The planner does not use an index for `min` or `max` in a query with a common table expression, so such queries keep the fingerprint. A new rule makes the server reject
the prefix, which counts as a failed check. A second constraint of a domain invalidates no plan, so in a database with a constrained domain no statement of a branch has a guard.

A failed check aborts the transaction, which is why k18 rejected an assertion. Now it fails only if that statement has gained stored code, and the transaction is replayed.

## Without prepared statements

Microseconds per statement in pipelined `pgbench` on PostgreSQL 15, loopback, three cores of a busy machine, the best of five alternating runs. The prepared figures include the first plans.

| | Prepared | Unprepared |
|---|---|---|
| Keyed read | 6 | 22 |
| With the prefix around a constant | 6 | 31 |
| With the guard | 12 | 88 |
| Insert with `RETURNING *` | 18 | 34 |
| With the guard | 16 | 200 |
| With the table check | 24 | 74 |
| With the subquery of `pg_publication` | 20 | 39 |

The publication subquery is within the noise, and stays. The unprepared checks are not, so with `prepareThreshold=0` both are skipped while the `SchemaEpoch` is unchanged.
That needs the event trigger of the DDL guard. Without it the checks run each time.

- The epoch is random, because a counter could repeat after a restore.
- A sequence moves before its DDL commits. So the trigger first takes a shared advisory lock, and a reader discards an epoch if it then finds that lock.
- Disabling the trigger fires no trigger, and at first left DDL unnoticed until the next refresh. The epoch now contains the `xmin` of the trigger's row, which a volatile function reads with a new snapshot.
- From PostgreSQL 17 on, a superuser's `SET event_triggers = off` leaves no trace, so those servers get no epoch and always run the full check.
- A changed epoch fails nothing. The full check runs until the [refresh](definition-refresh.md) has read the new one.
- A driver that prepares statements gets no epoch, because each DDL would change their text.

## Results

The first and the last row are measured, and the others follow from the trace of release 0.3.

| PostgreSQL's part of one checkout | Round trips |
|---|---|
| Release 0.3 | 31 |
| With the [commit's preconditions](../jdbc/commit-preconditions.md) | 26 |
| Also the guard | 17 |
| Also the [predicted namespace](../jdbc/predicted-namespace.md) | 12, as the bare driver |

`scripts/bench-checkout`, as multiples of the bare checkout. Each column is one run on 11 shared cores of a busy machine, with fsync on and loopback. They include the other changes of the
commit and the protocol, and the gain in CPU of each change by itself was not measured.

| | Before, 110/s, overloaded | After, 110/s, overloaded | After, 40/s |
|---|---|---|---|
| Round trips of phase one | 2.22 | 0.99 | 0.96 |
| PostgreSQL's CPU | 5.57 | 2.85 | 1.97 |
| With the large catalog | Not measured | 2.16 | 1.97 |
| Behind PgBouncer | Not measured | 2.49 | 2.16 |
| MySQL's CPU | 2.65 | 2.03 | 2.17 |

So the targets of 1.7, and 1.8 with the large catalog, are missed there. A connection runs the full check until it has a generic plan, about ten times per statement, which probably explains the overloaded
figures after a short warm-up. In `pg_stat_statements` the largest remaining costs are the undo inserts and `quorate_lock_record`. On MySQL they are the queries for before images, 1.1 ms per checkout, and the commit's procedure, 0.7 ms.

`CheckoutDatabaseCostTest` pins those 12 round trips, and bounds the 65 buffer accesses. `CodeGuardTest` applies 21 kinds of DDL to a warm statement.

## Under REPEATABLE READ

No function sees the current catalog there, so another connection must verify a local query. That is the connection of phase two, which all threads share.
The prefix therefore only marks the transaction when the query is planned (`PlanMarker`), and a run of a cached plan needs no verification. A run that fails may leave an unverified plan,
so the marker, which is a part of the text, is then replaced.

## Not done

Statements with stored code still pay a round trip and the fingerprint. So do all statements of a branch under REPEATABLE READ.
