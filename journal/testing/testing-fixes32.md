# fixes32

Tested 0e796ae2, and compared with 8c50b7a4. The changes: 773a1d41, 19541309, f05c273a, c3fcae0c and 65641a7f. Commits are attributed by reading, not by bisection.

| Find | Severity | Origin | Result |
|---|---|---|---|
| 05 | wrong answer | regression of 19541309 | MariaDB: the copy of a non-ASCII Clob is truncated, so an undone text commits |
| 01 | lost data | regression of f05c273a | `ddl-auto=update` skips a real type change beside a long writer, and the service stores 0.0049 as 0.00 |
| 02 | wrong answer | older; gap in 19541309 | PostgreSQL: after a replay, an opened Blob returns another large object's content |
| 03 | wrong answer | older; gap in 19541309 | PostgreSQL: a local `Blob.setBytes` commits an undone value |
| 04 | needless failure | regression of 19541309 | DBCP2 or a lazy proxy: an unopened Blob fails with 0A000 after a lock wait |
| 06 | needless failure | regression of 19541309 | Copies double the heap of received values: 600 MB no longer load in 1 GiB |

## What held
- Autocommit mode, current reads and visible writes after four endings of a transaction, six pools on MariaDB and MySQL: 12 of 12 runs. Rollbacks on Druid, three servers: 120 of 120.
- A failed batch, a blocked undo and a conflicting undo, six pools on three servers: 18 of 18.
- Load with killed sessions: 12 of 12 runs consistent. With an outage as well: 4 of 4 consistent and recovered.
- Replays of received values: 69 of 72. Two are 05. One is a needless 40001 for an `int[]` with `prepareThreshold=-1`, as in 8c50b7a4.
- Upserts from their own table: 32 of 32 equal to the driver, or refused. Four forms of `GET DIAGNOSTICS` are refused, also locally, as documented.
- Existing tests are as strict as before. Only `SchemaUpdateTest` has a changed line, a column list. It has no case for a real type change (01).

## Read but not run
- 65641a7f, and the open-in-view half of f05c273a.

## Leads, not run
- A Blob's stream has no guard, and may use a connection that another thread has borrowed.
- A stale descriptor as in 02 may make a local `setBytes` overwrite another large object.
- A Blob of a buffered `RETURNING` result is not copied.
