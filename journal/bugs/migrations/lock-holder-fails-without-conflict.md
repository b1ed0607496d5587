# A lock holder that could not be replayed failed without a conflict

**Found by.** A model that tested the wrapper. On PostgreSQL, a branch took an advisory lock around `FOR UPDATE` and rolled back, and the next write got `TRANSACTION_CLOSED`. On MariaDB, a read-only transaction with `GET_LOCK` and a shared row lock failed at its commit. Each retry failed again.

**Cause.** The [preceding fix](lock-holder-without-record.md) needed a replay to write the lock record of these transactions, and refused them if they could not be replayed.

**Fix.** The record's transaction [compares the locked rows](local-rollback-commits-write.md) instead, which needs no replay.

**Test.** `LockRecordTest#localRollbackNeedsNoReplay` and `#readOnlyTransactionNeedsNoReplay`.

**Open.** PostgreSQL frees the row locks at an error, before the wrapper has read the images. If such a transaction cannot be replayed either, its global transaction still rolls back. `#localRollbackAfterAnErrorNeedsNoReplay` is expected to fail.
