# Test of the undo wrapper's optimizations

The tester wrote none of them. The programs used plain JDBC, HikariCP, `quorate dev`, and real PostgreSQL, PgBouncer, MySQL and MariaDB, on 12 shared cores at a load average of 70 to 100. No figure here measures speed.

## Finds

| Find | Cause | State |
|---|---|---|
| With an exhausted pool, `SELECT LAST_INSERT_ID(id) FROM t` and then `SELECT LAST_INSERT_ID()` returned the value of another client. PostgreSQL's `nextval` took the same path | The query got a copy and returned its connection. The loss of a generated key is recorded only after a completed statement. The copy of a wait had the same gap | Fixed: an autocommit query that generates a key is never copied. `EarlyReleaseTest#queryThatGeneratesAKeyKeepsItsSession` failed on all five engines without the fix |
| On PostgreSQL with mixed isolation levels, one branch of about 1,500 failed with "DDL has added a function" although no DDL ran | Probably READ UNCOMMITTED: it got the code guard, whose check fails at that level. The failure also discarded the guard for all other connections. Two further runs under load did not repeat the error | Fixed: that level gets no guard. `CodeGuardTest#readUncommittedGetsNoGuard` failed without the fix |
| On MySQL under REPEATABLE READ, debits of a reservable row took up to 14 s with pools of 3 and 8 and 32 clients | The row's holder wrote a second table without a probe on its connection, and needed another connection for the catalog. Phase two waited for the row, and other waiters had the pool | Open, in the known issues, and without a test, which would have to be timed. One staged occurrence took 2.4 s, 1.3 s on release 0.3, and 0.16 s under READ COMMITTED. A fix would roll back, create the probe and replay |
| `FOUND_ROWS()` is refused after a plain query that has returned its connection | The count is in the session. It needs 16 earlier runs of the query without that call | Documented |
| A copy's first `getBytes` on a MySQL column of type `BIT`, `TINYINT(1)` or `YEAR`, or on a time, can differ from the driver's bytes. A few unusual conversions fail, such as `getTime` on a date | An unforeseen getter is answered by `CellConverter`, as after a wait | Fixed: such a copy refuses the raw bytes with 0A000, and `EarlyReleaseTest#rawBytesOfACopyAreThoseOfTheDriverOrAreRefused` checks that. From the next run on, the driver answers that getter |

## Without a find

| Subject | What ran |
|---|---|
| The overlapped locking read | Ten runs of 15 s, with two instances and about 11,000 global transactions: read-modify-write of two rows beside undone updates, deletes and inserts. They covered few rows, all isolation levels, savepoints, reservable columns, PgBouncer, the simple protocol, `autosave` and a fetch size. No update was lost, and no row was missing or undecided. The same checker reported missing and undecided rows without the wrapper |
| The early release | 31,000 reads by key, by index value and of a sum, beside 1,500 undone writes, with a pool of 3. 26 getters and all metadata methods on 16 to 18 column types were compared with the driver. Advisory locks, `set_config`, `GET_LOCK` and user variables kept their session |
| The guard in small batches, and the schema epoch | 110 cases with an account without special rights, and 84 behind PgBouncer with the epoch's trigger disabled, or disabled and enabled again. Triggers, deferred triggers, rules, defaults, checks, cascades, columns, publications and a replaced table appeared before the transaction or between its statements. Each write was refused or undone exactly |
| The commit on PostgreSQL | Nine steps in seven configurations: PgBouncer, prepared statements, an account without `CREATE`, a missing or revoked function, other driver options, and a quoted home schema. They included an abort just before the commit, a covered branch, a function dropped between two transactions, and a publication created just before the commit |
| Release 0.3 beside it | One instance of each release behind PgBouncer, on a cluster of 0.3: 448 commits and 181 rollbacks, with 482 calls of `quorate_commit_write`. The sums were exact |
| Hot rows | 19 runs of 15 s with 32 clients, `beginWithHotResource`, credits, debits and rollbacks, on exclusive and reservable columns. No balance was overspent, and every final balance was exact |
| The SQL cases | 45 of 55 hold, as before |

The cached stack inspection and the annotation's `hotResource` were not run. No node or database was killed.
