# The store of actions inherited a session's asynchronous commit

**Found by** a model that tested the real system (clients/06).

**Symptom.** After `SET synchronous_commit = off` on a pooled connection and a crash of PostgreSQL, 7 of 12 tries got no confirm or cancel.

**Cause.** Only the startup checked that setting.

**Fix.** The statements that write a record or the term override it, as the checkpoint does.

**Test.** `StandbyTest.storeOfActionsOverridesAnAsynchronousCommitOfItsSession`.
