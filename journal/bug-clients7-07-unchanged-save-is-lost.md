# A local `save` or `deleteById` without SQL was lost

**Found by** a model, testing the real system (clients7/07).

**Symptom.** An undecided transaction had cancelled or deleted a booking. A purely local transaction did the same and succeeded. The undo then restored the booking.

**Cause.** Hibernate omitted the write, and the wrapper validates no local transaction that only reads.

**Fix.** `OmittedWriteCheck` recognizes Spring Data JPA's `save` and `delete` methods by the name of their transaction definition. If the transaction has sent no write after Hibernate's last flush, it validates what a write would.

**Failed attempt.** The first version selected entity managers by `isJoinedToTransaction`, which Spring's proxy answers with false under open-in-view. It now asks Hibernate's session.

**Still open.** A transaction that only assigns the equal value makes the same calls of Spring, Hibernate and JDBC as one that only reads. Validating every transaction without `readOnly` would cover it,
but would break the promise that local reads need no coordinator. `EntityManager.merge` without Spring Data, and EclipseLink, are not covered either.

**Cost.** A `save` without a change takes a request to the coordinator, and can wait or fail with 40001.

**Test.** `CachedEntityTest.omittedWriteOfRepositoryFails` and `unchangedSaveOfEntityOfRequestFails`; `omittedWriteWithoutSaveFails` is expected to fail.
