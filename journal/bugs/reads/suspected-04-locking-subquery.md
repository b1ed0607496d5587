# FOR UPDATE in a write took no global lock

**Found by** a model, reading the code, and then testing the real system.

**Symptom.** Two transactions paid out one balance with `INSERT ... SELECT ... FOR UPDATE`.

**Cause.** Only a whole statement was planned as a locking read.

**Fix.** `LockingWritePlan` runs such subqueries for their keys before the write, and after it unless they read the written table. A correlated or random one on another table is refused. Batches of such writes run entry by entry.

**Test.** `LockCoverageTest.lockingSubqueryOfWriteTakesGlobalLocks`.
