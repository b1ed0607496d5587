# A report that starts during a failover shows half of a transaction

**Found by** a model that tested the real system, in 6 of 6 runs on PostgreSQL and MariaDB.

**Symptom.** The first query of a REPEATABLE READ transaction ran while the coordinator did not answer. The second ran after a transfer with two branches had committed, and the two returned its debit without its credit.

**Cause.** Only a check that was sent recorded its keys in the snapshot. A query that was validated in the database (V9) sent none, so the next check matched only one key of the transfer (V11).

**Fix.** After such a query, the snapshot's checks say that they have further keys, so one match makes them stale.

**A regression of the first fix.** It recorded the query's keys as those of a check. Beyond 64 keys, the validation in the database then depended on every writer, so the 66th query of a transaction failed during an outage if any undo record existed. The same model found that.

**Test.** `DatabaseValidationTest#snapshotOfAQueryWithoutACheckHasNoStateBetweenTwoBranches` fails without the fix on all four databases, and `manyQueriesOfOneSnapshotIgnoreAnUnrelatedRecord` with the first one. With an outage that lasts through the second query, the report failed with 40001 before the fix too.

**Cost.** A REPEATABLE READ transaction that spans the end of an outage is replayed if a later query matches any key of a transaction with several branches that has committed since its snapshot.
