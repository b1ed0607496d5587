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
A copy of the checkpoint in a table whose name sorts first would cover a `mysqldump`, which is in alphabetical order, but no parallel or partial restore.

**Test.** `InPlaceRestoreTest`. Expected to fail: `UndoKnownIssueTest#tableThatIsRestoredBeforeTheCheckpointTakesNoWrite`.

## Removed attempt: a marker table that sorts first

On MariaDB and MySQL, phase two stores its checkpoint about once per second in a row of `0_quorate_restore_marker` and in a row of `quorate_checkpoint`,
by one statement. A dump restores the marker first, so the two differ until the real checkpoint is restored. The query of each commit compares them.

Rejected: comparing the marker with the leader's checkpoint. An instance of an older release, or an account without the grant, raises only the checkpoint, and
would get a healthy database refused. A missing or empty marker table is ignored, since a dump has replaced nothing else by then.

**Failed attempt.** The first version reported the marker's value as the checkpoint. A dump under 2 s old then passed as an old snapshot, so it now reports 1.
A rebind within a second of the restore also skipped the marker's repair, and the database was refused again.

**Cost.** One optional table, two more key lookups in each commit's query, and at most one query and one write per second and instance.

**Still open.** A partial or parallel restore, a dump without the marker, and one that was taken within about a second of the marker's last update and is restored before the next.

**Why it was removed.** The commit "Refuse writes while a MariaDB or MySQL dump is being restored" has it, with `RunningRestoreTest`. It worked: in 8 restores of a real dump
under load, no write reached a restored table. But it protects only an operator who omits the manual's first step, and it affects every other one:

- An ordinary `mysqldump` [stopped phase two](fixes26-01-waiting-dump-stops-phase-two.md). By the code, the repair still had a race between its test of the lock and its update.
- The name must sort first, so it cannot start with `quorate_`, by which the manual of 0.2 identifies the wrapper's tables. 17 reproduction scripts and the MariaDB and MySQL runs of
  the SQL cases took it for an application table that had changed, as a user's audit would.
