# The wrapper's cost in the database

## Problem

PostgreSQL ran a catalog query over all functions and views twice per write, and for each read. A checkout took 5.2 times the
database CPU of the bare statements, and 10.7 times with a large catalog.

## Design

- A table is locked and checked once per local transaction, in the round trip of its first write.
- The check contains the literal `'now'`, which the server converts when it analyzes the statement, and so again after DDL on the
  table. While this plan stamp is unchanged, the catalog query is skipped. That needs no stored object and no DDL right.
- Lookups of functions and views are cached for 10 s. The commit fails if the server counted more written rows than were captured.
- Both images of an update take one round trip, and so do the undo record and the commit.
- One thread reloads the call graph, with JIT off.
- MariaDB and MySQL read the `ON UPDATE` times once per table, before the commit. Superseded for most updates by `journal/decisions/undo/update-times.md`.

## Measurements

Milliseconds of database CPU per checkout, wrapped / bare. The checkout ran in plain JDBC at 100 per second, with fsync on, on loopback
and 32 cores that other tests used too. Each figure is the median of 3 alternating runs. The bare cost drifted, so compare ratios.

| Server | Before | One check per table, write counts | Also plan stamps, `ON UPDATE` times and one lock request per branch |
|---|---|---|---|
| PostgreSQL | 12.43 / 2.40 = 5.2 | 6.05 / 2.50 = 2.4 | 7.05 / 2.98 = 2.4 |
| With a large catalog | 26.0 / 2.43 = 10.7 | 6.20 / 2.63 = 2.4 | Not measured |
| Under REPEATABLE READ | Not measured | 10.08 / 2.55 = 4.0 | 10.05 / 3.10 = 3.2 |
| Behind PgBouncer | Not measured | 12.30 / 4.13 = 3.0 | Not measured |
| MySQL | 8.43 / 3.98 = 2.1 | Not measured | 8.65 / 4.65 = 1.9 |

The targets for PostgreSQL, 1.8 and 2.2 behind PgBouncer, were missed. The stamp cut each of a checkout's 5 checks from 0.24 ms to
less than 0.07 ms in the server's log, but under READ COMMITTED its gain in total CPU was within the noise.

Single runs with protections removed, before plan stamps:

| Variant | Direct | PgBouncer |
|---|---|---|
| Complete | 7.0 | 14.8 |
| No write count | 6.8 | 11.7 |
| No definition check | 6.1 | 11.0 |
| Neither, and no table lock | 5.4 | 7.5 |
| No idle timeout either | 4.6 | 7.8 |
| Bare statements | 2.3 | 3.9 |

So images, undo records and phase two alone doubled the cost.

## Options

Times are microseconds in `pgbench`, prepared / unprepared, with 100 tables and 300 views.

| Option | Verdict |
|---|---|
| Count writes over an array of oids (40 / 140), not a scan of `pg_class` (163 / 246) | Chosen |
| Fingerprint a table with arrays (26 / 113), not sums (30 / 236) | Chosen, behind the plan stamp (13 / 33) |
| A locking read and the update in one round trip (46 / 103); the bare update takes 30 / 60 | Chosen |
| Both images from a self-join (46 / 160) or a subquery in `RETURNING` (43 / 90) | Rejected. Little or no gain |
| A stored function that the planner folds into the fingerprint | Rejected. Its installation needs DDL rights |
| Detect writes by the command counter | Rejected. Foreign key checks advance it too |
| Find the written tables in `pg_locks` | Only under REPEATABLE READ, whose snapshot hides a new table |

## Stored functions after all

The reference checkout still took 2.02 times the CPU on PostgreSQL, 3.75 behind PgBouncer and 2.18 on MySQL. It sent PostgreSQL 39 statements
instead of 15. The objection to a stored function was wrong: the wrapper already installs one, and `quorate schema` serves accounts without DDL rights.

To price each part, a JDBC program sent the checkout's SQL in a dozen variants, interleaved checkout by checkout so that all met the same noise.
Each variant had four sessions, whose CPU came from `/proc/PID/schedstat`. The figures are multiples of the bare statements in two runs of 15 s, with fsync on and without phase two.

| PostgreSQL | Prepared | Unprepared |
|---|---|---|
| Images and the undo record | 1.20, 1.18 | 1.37, 1.30 |
| With `SET LOCAL` for the idle timeout | 1.22 | 1.37 |
| With a plan-time check in `RETURNING` that reads the catalog | 1.18 | 1.74 |
| **With that check, cached in a prepared statement of the session** | 1.17, 1.17 | 1.49, 1.43 |
| With the timeout and the write count in SQL, as before | 1.53, 1.43 | 2.20, 2.07 |
| With both in PL/pgSQL | 1.50, 1.44 | 1.53, 1.50 |
| The same, without the search of `pg_class` for new tables | 1.35, 1.31 | 1.42, 1.39 |
| With the undo insert in the function too; in a procedure | 1.52; 1.48 | 1.48; 1.55 |

So the check moved into the write, and the count into PL/pgSQL, which searches for new tables only at the commit. The undo insert and `SET LOCAL` stayed.

- **A new table has no baseline.** Its count may include an earlier transaction of the session, so an excess there replays the branch with a new list of tables.
- **The probe calls no function.** The obvious cache, a prepared call of an `IMMUTABLE` function, needs that function's schema inside another function. A constant
  that is selected only while `'now'` has its first value needs nothing. It is prepared before the catalog is read, so no DDL falls between the two.
- **`RETURNING *` fails before the check after `ADD COLUMN`**, and HikariCP evicts a connection for that error. A session with state of the application therefore keeps the separate check.
- REPEATABLE READ keeps the client's plan stamps, because no function can read the current catalog there.
- The old count locked `pg_class`, which made an open transaction notice DDL. One test relied on that to run a replaced function, and now reads a table.

| MySQL, in random order | |
|---|---|
| As before | 1.57 |
| A `VARCHAR` in UTF-8 selected by one cast instead of four functions | 1.49 |
| **Also only the key and the time in the query for `ON UPDATE` times** | 1.42 |
| Also a shorter collation weight; also new procedures with fewer statements | 1.43; 1.43 |
| As before, without the query for the times | 1.39 |
| As before, with the wrapper's queries prepared on the server | 1.43 |
| As before, with a plain undo insert and a separate commit | 1.54 |

Preparing on the server was rejected: it spends `max_prepared_stmt_count` behind the user's back, and binds the application's parameters by other rules than its own statements.
A first run in fixed order showed a gain of 0.2 from the idle timeout and the weights. It was the position in the order, which decided whose caches were warm.

### The command counter, after all

With those changes and the [overlapped acquire](../decisions/coordinator/one-acquire-per-branch.md), one run on 32 quiet cores gave 1.82 on PostgreSQL, 1.76 with the large catalog, 2.40 behind PgBouncer and 1.55 on MySQL.
That is well above the experiment, whose four sessions stayed in the processor's caches; the services rotate through 128. In the server's log a first count took 0.11 ms and the one at the commit 0.23 ms,
together a third of all statement time outside `COMMIT`.

The command counter was rejected above because foreign-key checks advance it. But it need not replace the count, only skip it. Each write and each locking read takes at least one command id, and a
function's write takes another. So if the undo row's `cmin` equals the number of the statements that the wrapper knows, nothing else has written. Otherwise the count runs as before, in the insert's `RETURNING`.
Two of the checkout's three branches on PostgreSQL qualify. Its gain was measured only together with moving the overlapped acquire's lock into a function; see [the final runs](../decisions/verification/reference-checkout.md).

Not built: predicting the foreign-key checks too, which would also make the first count needless. One check too many, as under `session_replication_role`, would hide a write.
