# Online migrations

Status: current.

## Problem

A guarded statement excluded every undo record of its tables for its whole duration. In a trial shop on release 0.3, with 1.5 million orders, the slowest checkout took 5.3 s during a concurrent unique index and 7.5 s during
a backfill of 100,000 archived rows. A restarting service could also time out on the `INSERT` of its schema script, which waited for the records of all writers of that table.

## Options

| Option | Verdict |
|---|---|
| Drain the table's records, then release the lock while the statement runs | Rejected on paper. Even a committed record stays for up to a second, so the drain alone uses the whole budget. And a later undecided delete can hide a duplicate from the build |
| A lock key for each column | Rejected on paper: every commit would check many keys |
| **Exclude only the changes whose undo concerns the statement** (`UndoHazard`) | Chosen. The undo of an insert, or of an update of other columns, cannot violate a unique index |

A branch with such a change checks the table's **restore key** in addition to its other migration keys. For a unique index it must know the index first. So `IndexBuildGate` holds the build after its catalog entry,
with a table lock that blocks no writer, until the transactions that have not seen the entry have ended and no record removes a value. A branch without a partial or invalid unique index does no further work than a loop over its tables' keys.
Instances of release 0.3 do not check the key, so format version 3 keeps the former guard.

## What cannot be online

- A delete during a unique index build. If it hid a duplicate and were undone, the index or the undo would have to fail after both had been reported as done.
- A backfill that runs as written. An undecided write can make a row miss its predicate, and only the wrapper's read validation can tell. The guide has the procedure through the wrapper.

## Two bugs that the new tests found

- A branch that had deleted a row while the index was invalid, and committed after the build, had locked the value under the invalid index's key. Another transaction could take the value and make the undo a conflict. The former guard had this race too. The guard now
  outlasts the open writers of the table (`OnlineMigrationTest#branchThatOutlastsTheBuildLocksTheValueThatItRemoves`).
- With the DDL guard installed, every `DROP INDEX CONCURRENTLY` failed, because the schema epoch's `setval` assigned a transaction id. The epoch is now renewed at the end of that statement (`#indexIsDroppedConcurrentlyUnderTheDdlGuard`).

## The gate and a killed instance

The first gate held its table lock on an idle connection. When the instance was killed, the server released that lock at once, but continued the build. The index became valid over a duplicate that an undecided delete hid,
and that delete's undo failed (`OnlineMigrationTest#buildIsCancelledIfItsInstanceDiesBeforeTheScan`). The connection with the table lock now waits in the server for an advisory lock of a third one, and cancels the build if it gets it.
`client_connection_check_interval` was rejected on paper: a small table's build ends within any interval.

## Result

`scripts/check-migrations` runs the migrations on 1.5 million rows under 200 open-loop checkouts/s, each an insert and an update of that table, of which a fifth roll back. It also checks that every undo is exact.
These figures are from 14 cores that PostgreSQL 15, one node and the service shared over loopback, with fsync on.

| Migration | Runs | Duration | Slowest checkout |
|---|---|---|---|
| `CREATE UNIQUE INDEX CONCURRENTLY` | 2 | 3.0 to 3.9 s | 118 to 189 ms |
| `VALIDATE CONSTRAINT` | 2 | 1.1 to 1.6 s | 17 to 35 ms |
| A backfill of 100,000 of the rows, by primary key | 1 | 6.9 s | 43 ms |

The first backfill procedure updated ranges of 1,000 keys. It was stopped unfinished after 100 s, because a range depends on every writer of the table and 40 of those rolled back each second. The guide now updates rows by key.
