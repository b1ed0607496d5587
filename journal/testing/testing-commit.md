# Testing the guarded commit, assigned update times and shorter stack walks

## Finds

Each has a test that fails without its fix.

| Find | Fix | Test |
|---|---|---|
| On MySQL, a `SET_VAR` hint gave an update another time zone or clock than the query that had read the time. With another zone, the stored `ON UPDATE` time was 4.5 hours off, and the undo ended in a conflict | Such an update leaves the column to the server | `UpdateTimeTest` |
| A DROP between the existence check and `CREATE TABLE IF NOT EXISTS` let it create a foreign key to a table with a pending undo. Only PostgreSQL's event trigger stopped it | See below | `MigrationTest#schemaScriptDoesNotCreateForeignKeyAfterConcurrentDrop` |
| During a write, every `verifyBinding` of the thread reused the write's stack inspection. A dependent stage that a driver's callback ran could so open a branch in a transaction that was not its own | Only the writing connection reuses it, in `callAsWriter`, which encloses no call of the driver. No walk is added | `DriverCallbackTest` |

## A conditional creation that cannot create

| Option | Verdict |
|---|---|
| Hold the table's migration key from the check to the statement | It delays the table's writers at every start, and a DROP of an unwrapped connection takes no key |
| Skip the statement | It loses the syntax check, the warning and MySQL's implicit commit. A wrong existence check would silently omit a table |
| Check afterwards | The foreign key already exists then |
| **Add a duplicate column** | Chosen. All four databases reject it only if they create the table, so the server decides atomically. The column's name is the error's text |

The server's logs show the added columns. A migration connection can replace only the text of a single unprepared statement; other forms wait for the parent's writers.

## Without a find

All ran with one embedded coordinator and real servers.

| Test | Extent |
|---|---|
| A TCP proxy closes the connection at each request of a commit, before the request or before its reply, also after a rejected precondition | 258 failed writes on PostgreSQL (also with `preferQueryMode=simple` and `autosave=always`), MariaDB and MySQL (with `dumpQueriesOnException`). Each reported SQLSTATE class 08, no write was applied twice, and each global transaction was undone |
| Four threads write eight rows while another instance creates and drops a unique index, and a tenth of the checkpoint bounds are inflated | 1,510 transactions and 96 DDL statements on the three servers, with exact totals and no error |
| `ON UPDATE` times against the bare driver: precisions, rounding modes, assignments that change nothing, triggers, indexes, `IGNORE`, `SET timestamp`, and both changes of daylight saving time | 44 cases on MariaDB and MySQL, with and without autocommit. Only the hints differed. Five cases are refused by other rules, as is an account without `UPDATE` on the column |
| MySQL without `quorate_commit_write` and `quorate_begin_branch`, and an account that cannot create them | Both drivers, with `EXECUTE` on the schema or on `quorate_insert_undo` only. The first write of an instance is applied once, and keeps `LAST_INSERT_ID()` |
