# An action deadlocked the pool with open-in-view

**Found** by a model, reading the code. In a test whose other connections were borrowed, the action failed after 30 s.

**Cause.** The request's entity manager keeps its connection, and the action's store borrowed a second one from the same pool.

**Fix.** **Partial.** If the pool is exhausted and the calling thread has a bound resource, `ActionStorePool` borrows from a copy of the pool. The last thread to take a connection always sees that, so one caller can finish.
The store cannot use the request's connection, which is wrapped, so a rollback would undo its records. Releasing that connection would lose its session locks and open results.
Only a plain `HikariDataSource` can be copied. The SQL of a try still borrows from the application's pool.

**Test.** `SuspensionTest.actionAfterAJpaWriteSucceedsInAnExhaustedPool`

**Cost.** During exhaustion, a quarter more connections and at least two. They close after 10 s without use, at the pool's next housekeeping.
