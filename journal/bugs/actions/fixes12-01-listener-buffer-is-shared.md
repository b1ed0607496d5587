# A buffer that an event listener sends is shared with an inner transaction

**Found by** a model, testing the real system; a regression of 2cd3c0f9. A `REQUIRES_NEW` transaction added a message to its caller's buffer and rolled back, and the message was sent.

**Cause.** `SynchronizationBuffers` counted the synchronization of a `@TransactionalEventListener` among those without buffers, although it calls the application.

**Fix.** It counts as a possible owner. So does the listener of an event outside a local transaction, which has no synchronization.

**Cost.** After such an event, code other than a data source does not see a mutable tenant key in a suspension, as before 2cd3c0f9.

**Test.** `LocalTransactionTest.suspensionHidesTheBufferOfEventListener`
