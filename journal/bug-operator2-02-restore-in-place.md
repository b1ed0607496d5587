# A dump that was restored into the running server took writes

**Found by.** A model, testing the real system (operator2/02).

**Symptom.** 15 s after `pg_restore --clean` under an idle instance, a transfer spent the same balance again.

**Cause.** Only batches read the checkpoint, and an idle resource got none.

**Fix.** An idle resource gets a batch each second that only reads the server and the checkpoint. A failed one goes to each instance in
turn, and each then refuses writes. It costs an idle database about four short queries per second. A write can still pass until its instance
has had that batch, so the procedure still stops the instances first.

Reading the checkpoint in every transaction was rejected. It costs a round trip, takes InnoDB's snapshot, and is not exact either, because
an instance without batches does not know the latest checkpoint.

**Test.** `DatabaseIdentityTest#backupThatIsRestoredUnderAnIdleInstanceTakesNoWrite`.

## Second fix: each commit reads the checkpoint

Both objections went away. The reply to each acquire and check now carries the resource's checkpoint, and the read follows the
transaction's last statement, so it takes no snapshot early. It costs a round trip per write transaction.

A snapshot often lacks the latest checkpoint, so it needs only that of at most 2 s ago; otherwise another connection reads it. That
connection also reads for a serializable session, whose read would conflict with phase two, and for one with another role or schema. If phase two
retains no connection, these sessions skip the check, since they could exhaust the pool and wait for each other.

**Still open.** A dump restores one table at a time. Until it reaches `quorate_checkpoint`, a restored table is the same, in every stored
byte, as one that a legitimate migration has rebuilt. No check can refuse one and accept the other.
A copy of the checkpoint in a table whose name sorts first would cover a `mysqldump`, which is in alphabetical order, but no parallel or partial restore. It was not built.

**Test.** `InPlaceRestoreTest`. Expected to fail: `UndoKnownIssueTest#tableThatIsRestoredBeforeTheCheckpointTakesNoWrite`.
