# After a replay, a REPEATABLE READ report shows half of a transaction

**Found by** a model that tested the real system, on a primary and on a lagging replica. Release 0.4 has it too.

**Symptom.** Two queries of one transaction returned the debit of a committed transfer without its credit.

**Cause.** A replay takes a new snapshot, and does not validate an equal result again. So that snapshot lacked the first query's keys, and the second query matched only one key of the transfer (V11).

**Fix.** `SessionHolder.inheritSnapshotKeys` copies the keys of the replayed steps' snapshots.

On the replica, the report then still failed in one of three rounds. Its last check followed a rollback, and the check in the database used the earlier keys only for an open snapshot. It now always does.

**Test.** `ReplayedSnapshotTest`. Only the tester's script, which is not in the repository, covers the replica.

**Cost.** Such a report is replayed once more, and fails with 40001 if its first result has changed.
