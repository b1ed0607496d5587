# An initiator loses its caller's bound resource

**Found** by a model, testing the real system (fixes10/08). A router read its tenant key from `TransactionSynchronizationManager`. Called in a `SUPPORTS` scope, the initiator wrote to the default database.

**Cause.** d2d7fc7e hid all of the caller's resources, to separate the buffers of its synchronizations.

**Fix.** An outermost scope without a transaction records the keys that are bound at its begin, and the initiator keeps those.

**Open.** A key that is bound inside the scope, or before a scope that suspends a transaction, is still hidden. Spring records no owner of a resource, so the time of the binding does not distinguish it from a buffer. Keeping immutable values was rejected without being built: a flag that marks a synchronization as registered is immutable too. Hiding nothing sends the messages of rolled-back transactions (fixes8/01).

**Test.** `LocalTransactionTest.initiatorKeepsResourceThatPrecedesTheScopeOfItsCaller`; `initiatorKeepsResourceThatIsBoundInTheScopeOfItsCaller` is expected to fail.
