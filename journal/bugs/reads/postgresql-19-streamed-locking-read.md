# A streamed locking read returned an undone value

**Found by** a model, testing the real system.

**Symptom.** A row was updated by a global transaction before the cursor fetched it. In suspected/16, Connector/J rejected the key query beside a streamed result.

**Cause.** PostgreSQL locks a cursor's rows as they are fetched, after their global locks were checked.

**Fix.** A locking read ignores the fetch size, so its whole result is in memory.

**Test.** `LockCoverageTest.lockingReadWithFetchSizeLocksAllRowsAtOnce`.
