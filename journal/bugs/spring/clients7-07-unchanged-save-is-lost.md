# A local `save` or `deleteById` without SQL was lost

**Found by** a model, testing the real system (clients7/07).

**Symptom.** An undecided transaction had cancelled or deleted a booking. A purely local transaction did the same and succeeded. The undo then restored the booking.

**Cause.** Hibernate omitted the write, and the wrapper validates no local transaction that only reads.

**Fix.** A repository's `save`, `delete` and `remove` methods register a check with Hibernate's transaction. After Hibernate's last flush, it validates what a write would, unless the entity's tables are excluded and it has no cascade.

**Gaps of 26bc5bae,** which a model found on the real system. It skipped a transaction that had written, even if only to an excluded table (fixes28/02).
It recognized the methods by their transaction definition, which a derived delete lacks (fixes28/03).

**Gaps of 9e9cd618,** which another model found. The check was a Spring synchronization, which never runs if a `BEFORE_COMMIT` listener registers it (fixes31/02).
It ignored a cascade from an excluded entity (fixes31/04, a regression).

**Failed attempt.** The first version selected entity managers by `isJoinedToTransaction`, which Spring's proxy answers with false under open-in-view. It now asks Hibernate's session.

**Still open.** A transaction that only assigns the equal value makes the same calls of Spring, Hibernate and JDBC as one that only reads. Validating every transaction without `readOnly` would cover it,
but would break the promise that local reads need no coordinator. `EntityManager.merge` without Spring Data, and EclipseLink, are not covered either.
A bean that extends `SimpleJpaRepository` was missed too (fixes31/03); its transactional proxy now gets the same advice.

**Cost.** A `save` without a change takes a request to the coordinator, and can wait or fail with 40001.

**Test.** `CachedEntityTest.omittedWriteOfRepositoryFails`, `omittedWriteOfDerivedQueryFails`, `excludedEntityNeitherCausesNorPreventsTheValidation` and `unchangedSaveOfEntityOfRequestFails`; for fixes31, `omittedWriteOfBeforeCommitCallbackFails` and `omittedWriteThatCascadesFromExcludedEntityFails`.
`omittedWriteOfRepositoryClassFails` covers a repository class, and `omittedWriteWithoutSaveFails` is expected to fail.

Closed in release 0.4, except for provisional results: [local queries return only decided rows](../../decisions/reads/decided-reads.md).
