# A migration did not wait for three kinds of lock holder

**Found by.** The model that fixed [upgrade-04](upgrade-04-lock-after-local-rollback.md), by reading. The tests below reproduced each case.

| The local transaction | Cause | Fix |
|---|---|---|
| Is on a read-only connection, where InnoDB permits shared locks | It wrote no record | It rolls back, and is replayed in a writable transaction that commits the record |
| Rolls back while its global transaction is not bound to the thread | It wrote no record | The rollback binds the branch's own context |
| Rolls back, and cannot be replayed | It released its row locks before it inserted the record | It commits instead, which has the same effect because it has written nothing |

On PostgreSQL a commit also keeps the transaction's settings. So in the third case the global transaction rolls back if the session is modified, as by a session lock. It also rolls back if a read-only transaction cannot be replayed.

Both refusals and the commit were bugs, and [are replaced](local-rollback-commits-write.md).

**Test.** `OutsideMigrationTest#migrationWaitsForALockHolderOnAReadOnlyConnection`, `#migrationWaitsForALockHolderThatRollsBackOutsideItsScope` and `#lockHolderThatCannotBeReplayedKeepsItsRowLockUntilItsRecord`.

**Cost.** The first two now pay for a [lock record](../../decisions/migrations/lock-records.md), and the first also for a replay.
