# A rollback reached an earlier local transaction's savepoint

**Found by** a model that tested the real system (gateway/09).

**Symptom.** A transaction committed without a successful write.

**Cause.** The savepoint's owner changed when a statement was queued, whatever its result, and other clients ran queries under that savepoint.

**Fix.** The owner changes after the server's reply, any failure of a savepoint statement fails the branch, and another client's query first releases the savepoint. See [the decision](../../decisions/actions/typescript-sessions.md).

**Test.** `conformance.test.ts`: "a rollback after a failed commit does not drop a write", and the concurrent scenarios.

**Cost.** Overlapping local transactions wait for each other, where they were refused.
