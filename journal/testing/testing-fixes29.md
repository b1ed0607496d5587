# fixes29

Tested dcc17d28 (the migrations and one repetition of 01 on 61aa3734), and compared with 8c50b7a4. The changes: c46cc295, 0f991f0e and cc05510a.
**Not tested:** the fixes for clients7/08 and 09, which had not landed by 10:22.

| Find | Severity | Origin | Result |
|---|---|---|---|
| 01 | lost data | older | MySQL behind Druid: `rollback()`, `close()` and a replay's rollback commit the write without an undo record. On PostgreSQL, a failed autocommit batch leaves the connection in 25P02 |
| 02 | needless failure | older | After one borrow timeout of five pools other than HikariCP, branches fail with 08001 |
| 03 | wrong answer | regression of 0f991f0e | MySQL: an upsert from its own table stores `0x31` as 1 instead of 49 |
| 04 | wrong answer | older; gap in c46cc295 | A local `GET DIAGNOSTICS` reports 0 errors, warnings and rows |
| 05 | wrong answer | older; gap in cc05510a | A migration reads a wrong `@@warning_count` after a `DROP`, and on MariaDB a wrong `ROW_COUNT()` in `CREATE TABLE AS` |

## What held
- Load with killed sessions on HikariCP (also behind a lazy proxy), DBCP2, Tomcat JDBC, Druid, c3p0 and MariaDB's pool, on three servers: 22 of 23 runs consistent, with 1,212 transactions.
  The other run is 01. No lease was refused, and no 08001 occurred.
- An outage of 3 s, four pools on three servers: 12 of 12 runs consistent and recovered. Eight runs on a saturated CPU failed in their setup, apparently because the outage began during `wrap`, and were repeated.
- An undo that meets a row lock or a conflict: 12 of 12.
- Deletes from a table without a key: 16 of 16. Upserts from their own table: 52 of 60; four failures are in 03, and four are the documented limit on joins.
- Eight forms of diagnostics in a migration, before and after a `DROP`, on two servers: 32 of 32.
- The three commits only add tests, and change no existing line of one.

## Leads, not run
- An interrupted virtual thread in `PhaseTwoSession.isConnected` may close the retained connection while the pool is exhausted.
- A migration's write with `ROW_COUNT()` now waits for the writers of all tables, so an unrelated parked undo may fail it. Only the journal states this cost.
- A paused database, a separate pool for phase two, pools that reclaim abandoned connections, and the refusal of data sources that do share a connection.
