# A backfill that joins two busy tables can fail

**Found by** a model, running migrations under load with paused nodes.

**Symptom.** The migration failed with 40001 in 1 of 3 runs at 3b07be35, and in 4 of 4 later, under another CPU load. No undone value was copied.

**Cause.** Unconfirmed: a transaction with a record in one table probably waits for the migration's lock on the other.

**Fix.** Open, and not attempted.

**Test.** None yet.
