# Testing the code guard and the predicted namespace

It covers [code-guard.md](../decisions/migrations/code-guard.md), [predicted-namespace.md](../decisions/jdbc/predicted-namespace.md) and [definition-refresh.md](../decisions/migrations/definition-refresh.md).

## Bugs

Each test failed before its fix.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| The writes of a new function survived a global rollback | A batch has no prefix, so that pgJDBC can merge it. Its assertion is a round trip of its own, and a function that DDL added after it ran unnoticed | A batch of writes keeps the write count. A batch of queries gets the prefix | `CodeGuardTest#functionThatPrecedesABatchLeavesNoRow` |
| A local query returned an undecided value after a table had replaced a view | Its read plan came from the cached view, but its guard from the current catalog. The guard passed, and replaced the check of the view | A plan that was derived from a definition uses no guard | `NewOverloadTest#queryNoticesATableThatHasReplacedAView` |
| On MariaDB with its own driver, a tenant's autocommit insert rolled its global transaction back | The write travels with the commit, so the wrong prediction failed the commit and not the statement | The namespace is read before a write is deferred | `PredictedNamespaceTest#branchIsUndoneInTheActualSchema` |
| A batch of queries failed with 40001 instead of 22P02 | pgJDBC's message quotes the statement, and so names the guard's function | The batch's cause is classified | `CodeGuardTest#failedBatchIsNoFailureOfTheGuard` |
| A service did not start on a database of release 0.3, unless its account owned the existing functions | The three new functions were required, and creating them replaced the others too | They are optional, and are created by themselves | `CodeGuardTest#functionsAreOptional` |

The first bug hid at first: the query that reads a batch's rows has the prefix too, and failed when it was planned. With a cached plan of that query, nothing noticed the function.
Giving each entry the prefix was rejected, because it disables `reWriteBatchedInserts`. The count costs a batch what it did in release 0.3; that was not measured.

The third fix costs that insert one round trip, as in release 0.3. Planning the statement again after a failed commit would save it, but the branch has then voted.

## Without a find

- **Load.** Three nodes as processes, two instances and six closed-loop threads for 24 s per configuration, on a busy machine and before the fixes. Half of the transactions wrote a marker and rolled back.
  The checker compared each tenant's sum with its commits, and each read with its tenant and the marker. With provisional reads it reported 161 undecided values, so it can fail.
  - Tenants on one pool, at first rare so that prediction was active: `search_path` and `SET ROLE` on PostgreSQL, `setCatalog` on MySQL with both drivers, and `USE` on MariaDB. There was no error in about 5,000 transactions and 9,800 reads.
  - 75 cycles of DDL that added a writing trigger, default, rule or overload, or an unrelated table: directly, behind PgBouncer and under REPEATABLE READ. No write escaped.
- **Replays.** A guard failed in a query, a write, a batch and a cursor, after savepoints, a batch and an open cursor; also with `autosave` and `prepareThreshold=0`. All 24 cases gave the expected rows.
- **Statement shapes.** A new overload never ran in 17 kinds of write and locking read, in 68 cases.
- **Cascades.** A warm delete was undone exactly after DDL had added `CASCADE` or `SET NULL`, in 12 cases.
- **Upgrade.** An instance of release 0.3 kept committing while the output of `quorate schema postgresql` was applied and an instance of 0.4 started.

## Not tested

Node faults during these runs, read replicas, and races of the epoch other than those of the load.
