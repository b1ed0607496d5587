# A replay lost a write through a `Blob`

**Found by** a model, testing the real system (clients7/09).

**Symptom.** On PostgreSQL, a local transaction called `Blob.setBytes`, waited for a global lock, and committed without that write.

**Cause.** The write is no step of the replay log. The `Blob` also kept its physical connection after that was returned to the pool.

**Fix.** `LargeObjectGuard` discards the log before such a write, so a conflict fails with 40001. It refuses any use once the logical connection no longer holds that physical one.

**Cost.** Such a transaction fails instead of waiting.

**Test.** `ReplayedValueTest`.
