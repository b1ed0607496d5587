# Noticing DDL and hidden effects

Status: partly superseded by [PostgreSQL checks stored code when it plans a statement](code-guard.md).

The checks that PostgreSQL ran with every statement have since been replaced; see [database-cost.md](../../measurements/database-cost.md).

## Problem

A write must be undone exactly or refused. With cached definitions, MariaDB and MySQL missed a new trigger, unique index or
foreign key for 10 s, and one that the account could not see for ever. All servers missed new functions, views and defaults
for 10 s. The tests for this (`DefinitionChangeTest`, `AccountPrivilegeTest`, `IndirectCallTest`) failed on all four
combinations of those servers and drivers. They also found three gaps on PostgreSQL: a `BEFORE` trigger that skips the row, so
that `RETURNING` evaluates nothing; a new trigger on the child of a cascade; and a new rule.

## What a check costs

Microseconds per execution inside one compound statement on MariaDB 10.11.19, and per round trip on MySQL 9.6, where a locking
read by key took 181. The machine was shared, so these are rough.

| Check | MariaDB | MySQL | Verdict |
|---|---|---|---|
| `information_schema.statistics`, `key_column_usage`, `tables` | 10 | 500 to 600 | No triggers in them |
| `information_schema.triggers` | 160 to 260 | 419 | MariaDB creates a temporary table on disk each time |
| Foreign keys to a table | 340 with 4 tables; opens every table | 307 | Grows with the server |
| A session status variable | 126 | 322 | Too slow for every write |
| **A prepared statement that fails once it is prepared again** | 5% of the server's CPU under checkouts | Not measured | Chosen |

Wrong guess: that `information_schema` is always current. On MySQL it reads the transaction's snapshot, so under the default
isolation level a trigger that was created after the first read fired and was not listed.

Rejected without building them:

- Global `Com_create_trigger` and similar counters rise when the DDL starts, so a reload can precede its effect for good.
- A guard transaction that holds the metadata lock as a lease stalls every writer behind a waiting migration, and loses the
  lease silently when someone kills it.

## Probes

Both servers parse a prepared statement again when a table's cached definition has been replaced, and they use the session's
current character set for it. ``DO '' COLLATE `binary`, (SELECT 1 FROM t WHERE FALSE)``, prepared under the binary character
set, therefore succeeds until any DDL on `t` and fails with error 1253 from then on. On MySQL it runs in the statement that inserts the
undo record, while the metadata lock is held. After a failure the connection prepares it again, loads the definition and
compares; only a real difference replays the transaction, so `FLUSH TABLES` costs a load and nothing else.

This is observed behavior, not a documented interface. A server that kept the character set of the first parse would never
fail a probe. No unprivileged statement can test that at start-up, so run `DefinitionChangeTest` against a new server series.
It passed on MariaDB 10.11.19, MySQL 8.0.33 and MySQL 9.6.0.

The first version read the catalog only on the connection of phase two when a snapshot could hide DDL. `PausedInstanceTest`
showed that a paused undo then blocks a branch on MySQL.
Falling back to the pool after 500 ms then failed `ReservationTest`
on MySQL: the undo waited for the branch's row, and the other branches had emptied the pool. Now the reader asks both and takes
the first, and a transaction's first table gets its probe before the transaction begins, on its own connection.

A local transaction that ran DDL skips the verification, which its own DDL would fail. Wrong guess: that such a transaction is
never a branch. A branch's DDL is refused, but after the context was unbound the refusal came only after the mark, so the
branch committed without its undo record (`DefinitionChangeTest#branchKeepsItsUndoRecordAfterRefusedDdl`).

## Cascades

On MySQL a new child invalidates its parent's probe. On MariaDB it does not, but preparing a `DELETE` or an `UPDATE` opens
every table that its actions reach, visible or not, and `Table_open_cache_hits` counts them. That count is compared with the
visible foreign keys at each load, and with its earlier value after a delete or a change of an indexed column. So an account
with only `SELECT`, `INSERT`, `UPDATE` and `DELETE` works there without set-up. Children without an action are not opened, so
every insert and delete locks its key as a referenced value in case there is one.

MySQL 9.6 showed such a count too, but it runs cascades in the SQL layer, which is new, and the count was not tried on 8.0. It therefore
needs `REFERENCES ON *.*`, the weakest privilege that lists all foreign keys. Wrong guess: that `SELECT` on a child reveals its
foreign keys, as the manual of this project said. MariaDB wants a privilege other than `SELECT`.

## Functions and views

They are no longer cached. A statement that names only tables and the commonest built-in functions costs nothing, and any other
pays a lookup. Looking up every table of every read would double the round trips of reads, so the fact that a name is a table
stays cached for 10 s. That left two gaps, the cached name and DDL between the lookup and the statement.
`ConcurrentCallChangeTest` showed both on every server and driver: the function's write was committed.

Now each local transaction records the names that it used (`CallLog`) and looks them up again before it commits. Its locks keep
the tables and views in place until then, and on MariaDB and MySQL the functions too. PostgreSQL does not lock a function, so
the `oid` and `xmin` of the first lookup must still be there. That misses only a function that comes and goes between the two.

| Option | Verdict |
|---|---|
| Run reads in a read-only transaction | Not built. It forbids `nextval` and functions declared safe, and cannot cover a write's subquery |
| Look up each relation again | A round trip per relation, on MySQL under REPEATABLE READ through the connection of phase two. Kept as the fallback |
| **One statement for all cached names that ignores the snapshot** | Chosen: `pg_identify_object` on PostgreSQL; elsewhere `USE INDEX (PRIMARY)`, which fails for a view |
| Add it to the undo insert | Not built. It would save a round trip in a branch that reads another table |

A table that is read and then written needs no check, so a single-row update keeps its round trips, with or without a read of
that table before it. A read in autocommit mode went from 1 to 3 or 4 (`RoundTripTest`). Throughput was not measured.

Two things turned up on the way. The preliminary read evaluates the predicate, and did so in autocommit mode, so it could commit a
function's write by itself; it now runs in a transaction that is rolled back. And a locking read in autocommit mode with a fetch
size already failed on PostgreSQL and with Connector/J, because the commit came before the last row.

The transaction around a read has a side effect: pgJDBC repeats a statement whose result type DDL has changed only outside a
transaction, so `SELECT *` failed after `ADD COLUMN`. The wrapper now repeats a transaction's first read itself.

## Non-transactional tables

A probe at the commit is too late for a new trigger that writes to a MyISAM table, or for `ALTER TABLE ... ENGINE = MyISAM`. All
cases of `NonTransactionalWriteTest` for those failed. On MariaDB the probe now precedes the write and holds the metadata lock from there: in a
compound statement with the read of the before image, at the head of the one with a deferred write, and otherwise in a round trip of its own. The
commit then skips it, unless a rollback to a savepoint may have released the lock. The probe says `FOR UPDATE`, so that the write needs no stronger lock while DDL waits.

MySQL has no compound statement outside a stored program, so its update would take a fifth round trip. A subquery on
`information_schema.triggers` in the before image costs the 419 µs above and reads the snapshot. Neither was built at first.

## Lock, check, then run

That left four kinds of DDL with a wrong undo, all because the check followed the statement. The order is now the same
everywhere: take the lock that blocks the DDL, check, run. `CallLog` is gone. `DefinitionLocks` does this for written tables, and
`CallCheckingStep` for the names that a statement reads or calls. The latter wraps the step, because a preliminary read, a replay
and a rollback to a savepoint each lose the locks.

| Case | Mechanism |
|---|---|
| MySQL: trigger or engine | The probe precedes the write. `journal/measurements/database-round-trips.md` has its cost |
| PostgreSQL: trigger, rule or default | `LOCK TABLE`, a query that fails if the condition is false, and the next statement, in one round trip. One statement would not do: its snapshot would predate the wait for the lock. Under REPEATABLE READ another connection checks between the lock and the write |
| A view replaces a table | The statement that excluded views at the commit now precedes the read, and locks |
| MariaDB, MySQL: a view or function changes or appears | `DO (SELECT unknown_column), f(), (SELECT 1 FROM v)` locks every name, even that of a missing function, and fails before it runs anything. A missing relation cannot be locked, so `PREPARE` decides whether the statement needs it |
| PostgreSQL: a function comes and goes | `pg_stat_get_xact_tuples_*` before and after the statement must not exceed the captured rows |

Wrong guess: that a failed statement keeps its metadata locks, as MySQL's manual says. MySQL 9.6 kept them. MariaDB 10.11
released them, and those of a successful read of a MyISAM table, until the transaction had opened an InnoDB table. Its locking
statements therefore open `quorate_resource` first.

Three more gaps turned up, and have tests: a trigger on the child of a cascade was checked only at the commit; a locking read
applied pending credits without any check; and on PostgreSQL a new table earlier in the search path received the write while
the before image came from the old one.

| Rejected without building it | Reason |
|---|---|
| `SELECT ... FROM view WHERE FALSE` as the lock on MariaDB and MySQL | The optimizer may evaluate a deterministic function |
| `pg_locks` as the evidence of a write | It cannot show a second write to the statement's own table |
| Counters of the locked tables only | They include earlier transactions that are not yet reported, so the baseline must cover tables that are not locked yet. Hence the scan of `pg_class` |
| Counting per transaction | Failed statements count too, so a rollback to a savepoint would cause false refusals |
| A read-only subtransaction | It forbids `nextval` and cannot cover a write's subquery, and `dblink` ignores it |

The price is paid by reads. The first read of a table in a local transaction takes a round trip more, so a read followed by an
update of that table went from 5 to 6 on PostgreSQL. A call of a function that needs a lookup takes 4 further round trips there
instead of 2. One read of the counters took 0.34 ms with 20 tables and 3.1 ms with 2,000 (median of 101, loopback, 8 shared and
busy cores). Throughput was not measured.

## Independent review

| Finding | Fix |
|---|---|
| PostgreSQL: constraints, policies, operators and casts called writing functions unnoticed | [implicit-calls.md](implicit-calls.md) |
| All servers accepted an insert from an account without `DELETE`, and a delete from one without `INSERT`, whose undo that account cannot run | Refused, from privileges cached with the definition |
| PostgreSQL: `LOCK TABLE` failed with `GRANT UPDATE (column)` | `EXPLAIN UPDATE` takes the lock for such an account. `PREPARE` would too, but leaves session state after a cancellation |
| PostgreSQL: of 600 `INSERT ... VALUES (lower(...)) ON CONFLICT DO NOTHING`, four at a time on one key, 33 were refused as calls of a writing function. The loser of the race inserts and deletes a speculative row, and both count | After an upsert, a table's inserts and deletes cancel out; then 0 of 600. The counters miss a function that does equally many of both |
| PostgreSQL under REPEATABLE READ: `pg_get_viewdef` on the other connection queued behind a migration that waited for the reader, whose statement failed with a lock timeout | The names are taken from the stored parse tree, which needs no lock. Its format is internal, so `ParseTrees` tests it on a system view |
| A write during a later fetch of a streamed result was committed | The counters are compared again at the commit. A failed statement in between suspends that, or a loop that catches duplicate keys would be refused |
| With `autosave`, a failed update left what its predicate had written during the read of the before image | It aborts the transaction if a counter has moved. A plain insert is one query and still may fail |

Wrong guesses: that locking a built-in function's name as `schema.name()` would need `EXECUTE` on MariaDB and MySQL, and
that their view lookups would queue behind a migration. The tests for both passed without a fix.

## What no client can close

On PostgreSQL a call takes no lock on its function, and `CREATE OR REPLACE FUNCTION` waits only for the row in `pg_proc`, which
an ordinary role may not lock. Nothing reserves a name either, against a better overload or an object earlier in the search
path. The server looks the function up when the statement runs. So whatever a client sends before, DDL can commit after it, and
the statement runs the new code. Its writes to the database are found afterwards and rolled back. A write through `dblink` is
committed by another session, and the server's own `ROLLBACK` does not revert it. `ATTACH PARTITION` is similar: the weakest
lock that blocks it would also make all writers of the table wait for each other.

The window is the time from the check to the end of the statement or batch.

A function that is created after the first lookup and dropped before the second leaves only its writes as evidence. Those cannot
be attributed if the statement also runs a trigger or function declared safe, or if they go to a foreign table.

On MariaDB and MySQL one sequence remains: a statement names a relation that does not exist, and a writing view of that name is
created, dropped and created again, each between two particular round trips of that statement.
