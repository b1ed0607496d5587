# A report that starts during a failover shows half of a transaction

**Found by** a model that tested the real system, in 6 of 6 runs on PostgreSQL and MariaDB.

**Symptom.** The first query of a REPEATABLE READ transaction ran while the coordinator did not answer. The second ran after a transfer with two branches had committed, and the two returned its debit without its credit.

**Cause.** Only a check that was sent recorded its keys in the snapshot. A query that was validated in the database (V9) sent none, so the next check matched only one key of the transfer (V11).

**Fix.** The validation in the database records its keys too. Recording them as related keys was the first idea, but that would have removed a large earlier check's keys from those that a scan compares.

**Test.** `DatabaseValidationTest#snapshotOfAQueryWithoutACheckHasNoStateBetweenTwoBranches` fails without the fix on all four databases. With an outage that lasts through the second query, the report failed with 40001 before the fix too.

**Cost.** During an outage, a REPEATABLE READ transaction that has read over 64 keys in several queries depends on every undecided writer of its snapshot, as it did after checks.
