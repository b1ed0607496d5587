# A repository class's own call of `save` was lost

**Found by** a model, testing the real system (fixes33/02).

**Symptom.** It saved the value of an undecided write and succeeded. The undo then removed the value.

**Cause.** The call bypassed the proxy, whose advice matched only the names of write methods.

**Fix.** Every custom method of a repository class counts as a write.

**Cost.** Its custom reads in a read-write transaction are validated too.

**Test.** `CachedEntityTest.omittedWriteOfSelfInvocationFails`.
