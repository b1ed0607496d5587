# A read-only local transaction wrote in a prepared branch

**Found by** a model, testing release 0.4.

**Symptom.** Its `UPDATE` committed, although the bare driver and undo mode refuse it.

**Cause.** The branch ignored the flag.

**Fix.** A recognized write fails with SQLSTATE 25006. On PostgreSQL, an unknown routine runs in a read-only subtransaction. MySQL cannot change an open transaction's access mode, so a routine can still write there.

**Tests.** `SessionConformanceTest#readOnlyTransactionCannotWrite`, `PreparedBranchTest#functionCannotWriteInReadOnlyTransaction`.

**Cost.** Two round trips for each such routine on PostgreSQL.
