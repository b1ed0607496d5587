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
- MariaDB and MySQL read the `ON UPDATE` times once per table, before the commit.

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
