# A commit's callback is lost in a SUPPORTS scope

**Found** by a model, testing the real system (fixes8/04). The message of a committed order was never sent.

**Cause.** The callback bound its resources after the caller's had been restored under the same keys, which throws.

**Fix.** The caller's resources are unbound during the callback.

**Test.** `LocalTransactionTest.initiatorDoesNotShareTheBufferOfItsCaller`
