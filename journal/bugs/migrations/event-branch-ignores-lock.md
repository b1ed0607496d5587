# A branch with only an event ignored the lock of `quorate migrate`

**Found by** a model that tested the real system. Release 0.4 has it too.

**Symptom.** The command failed to add its fence, or the branch failed with 55000 instead of waiting.

**Cause.** The commit computed its migration keys before it added the events to the record, so it checked none.

**Fix.** Such a branch counts the event table as recorded.

**Test.** `OutboxTest#branchWithOnlyAnEventWaitsForAMigration`.

**Cost.** Its commit checks two advisory locks, like any other branch's.
