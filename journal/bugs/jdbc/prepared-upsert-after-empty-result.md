# In prepared mode, an upsert after an empty result lost an update

**Found by** a model, reading the check for lost updates.

**Symptom.** Under a lock of the application, two transactions each found no counter and upserted the value 1. Both committed.

**Cause.** The first insert is invisible until its phase two, and the check recorded only rows that exist.

**Fix.** The branch records a query whose empty result proves that a key is absent. If an upsert of that key replaces a queried column, `AbsentRowCheck` learns on the branch's own connection whether the row may have existed. Only then does a second connection prove that it is committed. That avoids [the obstacles of the earlier options](../../decisions/jdbc/prepared-lost-updates.md#an-upsert-after-an-empty-result).

| Server | Evidence that the row may have existed |
|---|---|
| PostgreSQL | `pg_stat_get_xact_tuples_updated` has grown by more than the statement's other rows, so an insert of a key that was not queried can hide a conflict. The new row's `xmax` would save a round trip, but it misses a `MERGE` and needs a privilege on the whole table |
| MySQL at READ COMMITTED | A locking query before the upsert, which waits for the insert and locks no gap |
| MySQL at REPEATABLE READ | The update count is not 1, or the row is outside the snapshot, as an unchanged one is. The query has the form `SELECT INTO`, which leaves `ROW_COUNT()` at 1 |

A row that the branch itself has deleted is committed too. So nothing is refused if a deletion, a routine or a change of the key precedes the query.

**Tests.** `LostUpdateTest`: `upsertAfterEmptyResultIsRefused`, which was expected to fail, `eachUpsertAfterEmptyResultIsChecked`, `batchAfterEmptyResultIsChecked`, `upsertAfterEmptyResultThatLosesNothingCommits`, `exhaustedResultIsNoEmptyResult` and `firstInsertsOfDifferentKeysNeedNoGapLockAndNoSecondConnection`.
Three threads under `synchronized` also ran 90 increments of 30 new keys. In each of the three cases above, 60 committed, the total was 60, and the others failed with 40001.

**Cost.** Two round trips for each such statement or batch on PostgreSQL, and one for each such row on MySQL, where an upsert with warnings can take one more. A trigger that updates the same table on PostgreSQL makes it borrow the second connection without contention.
On an overloaded 8-core machine with local servers, a batch of 10,000 upserts after 1,000 empty results took 154 to 207 ms on PostgreSQL and 590 to 706 ms on MySQL. Without the queries it took 124 to 330 ms and 441 to 1,210 ms.

**In Node.js**, there is no second connection, so the same counter must be the proof. The check therefore covers only an upsert of one row, and skips it if the branch has written that table since the query or any table with a trigger or a rule. It costs three round trips. The tests are the two about an empty result in `conformance.test.ts`.
Java's translation of `MERGE` and procedures was not ported, and two tests there are expected to fail.

**Regressions.** A model compared programs without another writer on both builds, and found these. Each fix narrows the check.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 40001 in every retry with a tenant's search path | The second connection read the pool's schema | No absent row is recorded after a setting | `upsertAfterEmptyResultInOtherSchemaCommits` |
| 2,000 empty locking queries, each with an insert, took 2,200 ms of CPU instead of 76 to 148 ms | Each query scanned its SQL once for each absent row | It scans once for each table, and the insert discards the rows | `ownInsertDiscardsAbsentRow` pins only the latter |
| 40001 after a trigger's deletion and an own insert | The deleted row is still committed | A write of the table discards its absent rows, unless it is a recognized update or upsert | `upsertAfterDeletionByTriggerAndOwnInsertCommits` |
| 40001 after a `LIMIT` that is bound to 0, also in Node.js | Any parameter counted as positive | Its value is inspected | `emptyResultIsRecordedOnlyIfBoundLimitIsPositive`, and one in `conformance.test.ts` |
| In Node.js, 40001 after an own insert through a partition's parent | Only the partition's name discarded the row | A partition is not checked | `conformance.test.ts` |
| On MySQL, `getWarnings` was null, and `ROW_COUNT()` after a batch was 1 instead of 2 | The snapshot query replaced them | The driver loads the warnings first, and the query is omitted unless the last count is 1 | `upsertAfterEmptyResultKeepsWarningsAndRowCountOfMysql` |

That loop now takes 86 to 213 ms of CPU. Without the inserts, each locking query still compares up to 1,000 keys: 2,000 of them and one batch took 1.5 and 4.4 s on an overloaded machine, against 8.3 and 13.6 s with the regression, and 0.3 and 2.1 s without the check.

On MySQL, `SHOW WARNINGS` is still empty after such an upsert, and so is `getWarnings` of MariaDB's driver. Omitting the query after a warning was rejected: `VALUES(column)` raises a deprecation warning, so the most common upsert would be unchecked.

**Open.** An upsert inside a procedure is not checked after an empty result: 90 increments committed with a total of 60. These tests are expected to fail:

| Test | Obstacle |
|---|---|
| `replaceOfEqualRowAfterEmptyResultIsRefused` | The fix was tried and failed. At REPEATABLE READ, the count is 1 and the row is visible, exactly as after an insert. Several rows in one statement and a rewritten batch likewise have no count for each row |
| `insertAfterEmptyResultIsRefused` | Without a unique key, PostgreSQL neither shows nor waits for the other insert. An advisory lock on the query's key and a second query would work, but would add round trips to every checkout that looks for an order and then inserts it |
| `upsertAfterEmptyResultOfOtherQueryIsRefused` | With another condition, an empty result does not prove that the row was absent, so a refusal could repeat in every retry |
