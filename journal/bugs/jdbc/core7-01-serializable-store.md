# The action store failed on a SERIALIZABLE pool

**Found by** a model, testing the real system (core7/01).

**Symptom.** On PostgreSQL, up to 11 of 1,000 independent transactions failed with 40001 from the store's own statements.

**Cause.** The statements inherit the pool's isolation level, and were not repeated.

**Fix.** A statement runs up to 32 times while it fails with 40001, with pauses of 0.5 s in all. It commits by itself, so such a failure has no effect.
Changing the isolation level was rejected without a run: it costs round trips for every statement, and leaks through a transaction pooler.

**Test.** `SerializableStoreTest`.
