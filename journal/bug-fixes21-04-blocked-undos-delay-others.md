# Many blocked undos delay one in another table (open)

**Found by.** A model, testing the real system (fixes21/04).

**Symptom.** An unwrapped session locked the rows of 300 pending undos. A later undo in another table took 25 s on PostgreSQL, and over 37 s on MariaDB. No row was wrong.

**Cause.** Each blocked order waits for the lock timeout in turn, on the one connection of phase two. After 3 s, a batch reports its untried orders as blocked too.

**Open.** No fix was built. Ending a batch sooner would still cost a lock timeout for each batch. The option that remains is to try the orders behind a blocked one without waiting.
That could starve the undos of hot rows, and MySQL has no such mode for a write, so it needs a load test.

**Test.** Expected to fail: `UndoKnownIssueTest#undoBehindSeveralBlockedOnesIsAppliedInItsBatch`.
