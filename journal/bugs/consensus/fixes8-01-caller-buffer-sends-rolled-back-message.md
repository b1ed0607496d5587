# A caller's buffer sends the message of a rollback

**Found** by a model, testing the real system (fixes8/01). The caller's `SUPPORTS` scope had already buffered a message.

**Cause.** A synchronization without a `suspend` method left its resource bound, so the initiator added to the caller's buffer.

**Fix.** The initiator's scope hides every resource of the caller except its persistence contexts.

**Test.** `LocalTransactionTest.initiatorDoesNotShareTheBufferOfItsCaller`
