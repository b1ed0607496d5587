# An independent check of statement capture

Status: current.

## Problem

The wrapper splits SQL with its own lexer and trusts cached definitions. Its author listed five gaps, and nobody else had
tried it. The check read the code for places where the query for the images and the write could mean different rows. It
then ran 136 statement lines and about 65 JDBC usages against a second database without the wrapper, comparing results,
rows after a commit, and rows after an undo (`StatementSyntaxTest`, `JdbcUsageTest`).

## What was wrong

Quoting, comments, escapes, joins and CTEs were all split correctly. Every find was in what a correctly split name means.

| Input | Before | Now |
|---|---|---|
| PostgreSQL: a rollback to a savepoint reverts `SET search_path` | Images of another schema's table; the write had none | The namespace is read again |
| PostgreSQL: `SET ROLE` with `$user` in the path (found by reading) | Likewise | The role is a part of the namespace |
| PostgreSQL: `SET owner.visits = 5` on a composite column | Read as the table's column `visits`; parked, and the field was not in the record | The row is read back |
| A `Calendar` or an array that is reused between `addBatch` calls | Every entry got the last value | Copied |
| `WITH item AS (...) DELETE FROM item` | Images were selected from the CTE | Refused |
| `SET sql_mode`, `sql_select_limit`, `standard_conforming_strings`; `FOR PORTION OF`; `lo_unlink` | Accepted | Refused |
| jsonb `?` in a plain statement; MySQL `2fa_code` and `:=` | An error | Work |

A wrong guess: `UPDATE IGNORE` was expected to park on MariaDB, by counting a skipped row. It did not. Its after image is
read back anyway, so that nothing depends on how a server counts. `SET NAMES utf8mb3` was harmless too: images travel as bytes.

## New triggers and keys

| Option | Result |
|---|---|
| A version query per branch | A fifth round trip |
| A fingerprint in the locking read | Too early. `FOR UPDATE` does not wait for `CREATE TRIGGER`, and the write does, so under load the writes in flight would all miss it |
| A fingerprint in the undo insert | In time, but only the commit could fail, and local writers have no such insert |
| **A fingerprint in the write's `RETURNING`** (chosen for PostgreSQL) | No round trip; a mismatch replays with fresh definitions. It adds two catalog lookups per write, which were not timed |

MariaDB and MySQL keep the 10 s window, and the manual says so. An `information_schema` query took 2 to 15 ms when the catalog
reload was measured, and their `UPDATE` has no `RETURNING`. New functions, views and defaults keep it on all servers.
[A later change](../migrations/definition-changes.md) closed these windows.

## Rows that reference each other

Inserting with NULL and updating afterwards fails for `NOT NULL` references, and does not cover the undo of an insert or a
swap under a deferrable unique key. So each database uses its own means, and only once single writes make no progress: one
statement with data-modifying `WITH`, `defer_foreign_keys`, or `foreign_key_checks = 0` followed by the wrapper's own check.

## Writers that bypass the wrapper

Comparing only the changed columns gave two wrong results, both now conflicts:

- The transaction inserts a parent and updates any column of a child. Another writer points that child at the parent. The
  child counted as the transaction's own, so the undo's delete would cascade to it.
- `ON UPDATE CURRENT_TIMESTAMP` columns were restored without a comparison, which overwrote the other writer's value.

What a comparison of values cannot see is listed in `docs/guides/jdbc.md`.

`restore` still cannot recreate a row that was updated and then deleted outside. That needs every column, large objects
included, in every update's record, for a case that needs an operator anyway. It used to park again, which left only `keep` and
so kept the transaction's other writes. It now leaves that row deleted and restores the rest.

## A deadlock with another transaction's undo

`RandomTransactionTest` failed in one of four runs on MariaDB: a branch's locking scan and the undo of an unrelated
transaction deadlocked inside InnoDB, and the application got SQLSTATE 40001 although it ran on one thread. The test was
left as it is. The wrapper now treats a deadlock in the database like a conflict: it replays the local transaction, twice at
most. `DatabaseDeadlockTest` forces such a deadlock on each server.
