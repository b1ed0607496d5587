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

**Cost.** Two round trips for each such statement or batch on PostgreSQL, and one for each such row on MySQL, where the query also replaces the upsert's warnings. A trigger that updates the same table on PostgreSQL, or the branch's own insert after the query, makes it borrow the second connection without contention.
On an overloaded 8-core machine with local servers, a batch of 10,000 upserts after 1,000 empty results took 154 to 207 ms on PostgreSQL and 590 to 706 ms on MySQL. Without the queries it took 124 to 330 ms and 441 to 1,210 ms.

**In Node.js**, there is no second connection, so the same counter must be the proof. The check therefore covers only an upsert of one row, and skips it if the branch has written that table since the query or any table with a trigger or a rule. It costs three round trips. The tests are the two about an empty result in `conformance.test.ts`.
Java's translation of `MERGE` and procedures was not ported, and two tests there are expected to fail.

**Open.** These tests are expected to fail:

| Test | Obstacle |
|---|---|
| `replaceOfEqualRowAfterEmptyResultIsRefused` | The fix was tried and failed. At REPEATABLE READ, the count is 1 and the row is visible, exactly as after an insert. Several rows in one statement and a rewritten batch likewise have no count for each row |
| `insertAfterEmptyResultIsRefused` | Without a unique key, PostgreSQL neither shows nor waits for the other insert. An advisory lock on the query's key and a second query would work, but would add round trips to every checkout that looks for an order and then inserts it |
| `upsertAfterEmptyResultOfOtherQueryIsRefused` | With another condition, an empty result does not prove that the row was absent, so a refusal could repeat in every retry |
