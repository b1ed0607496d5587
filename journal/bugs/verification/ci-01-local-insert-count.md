# A local insert reported success over an undecided delete

**Found by** a CI run under load; a model traced it.

**Symptom.** `ReadValidationPropertyTest`, case 8: an insert returned 1 where the oracle has a constraint violation. The transaction then failed with 40001, so nothing wrong was committed.

**Cause.** In an explicit local transaction, a plain insert left the check of its keys to the commit. The test decides a writer whenever a request takes 20 ms, so only a slow machine reached this order. With 0 ms in its place the same case and round failed.

**Fix.** That deferral is deleted: a local insert checks its keys before it returns. It costs one coordinator request per insert statement or batch, as updates already had. Inserts of a branch are still deferred, and the property test still exempts those (K69).

**Test.** `LocalWriteWaitTest.insertReportsNoSuccessOverUndecidedDelete`. The property test is unchanged, and also passed with 0 ms.
