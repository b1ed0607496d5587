# A Blob opens no second stream after a commit

**Found by** a model, testing the real system (fixes33/04).

**Symptom.** `getBinaryStream` fails with 0A000, while pgJDBC opens a new descriptor.

**Cause.** Since the fix of fixes32/02, `LargeObjectGuard` refuses every method once the transaction of the first call has ended.

**Still open.** That fix stays, because the older bug returned another object's content. JDBC guarantees a Blob only within its transaction. A token for each stream should fix it; there was no time for an attempt.

**Test.** `ReplayedValueTest.largeObjectOpensASecondStreamAfterACommit` is expected to fail.
