# A JPA write in a future's callback followed another request

**Found** by a model, testing the real system. 20 of 20 rows had the outcome of the transaction that completed the future.

**Cause.** The stack was inspected when SQL was sent. The callback only added the entity to the completing thread's session.

**Fix.** `WriteVerifier` verifies the scope at `persist`, `merge` and `remove`, also if the completing thread has a local scope. A MyBatis plugin does the same for each write of a batch session, which `callbackDoesNotWriteInTheMyBatisBatchOfTheCompletingThread` tests. A check in JDBC's `addBatch` would also have inspected the stack for each row of every other batch. EclipseLink, and a change of an entity that the callback has loaded, remain open.

**Test.** `SuspensionTest.callbackDoesNotWriteInTheSessionOfTheCompletingThread`

**Cost.** One inspection of the stack for each of these calls, and none for their cascades. The same holds for each write of a MyBatis batch session, and of any session that another plugin has wrapped.
