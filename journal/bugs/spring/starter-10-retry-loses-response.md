# A retry after an unknown outcome answers with an empty 200

**Found by** a model, testing the real system. 6 of 6 committed orders lost the body or the redirect that their handler had written.

**Cause.** The unknown outcome discarded the deferred output, and the retry only repeated the commit request.

**Fix.** The response retains that output until its first dispatch ends, and a confirmed commit sends it. Where it cannot, the retry throws `OutcomeUnknownException` again. Postponing the report until the retry advice gives up was rejected: a `@Recover` method runs inside that advice, and would see entities of an unknown outcome and have its own output discarded.

**Still open.** The entities are detached, so serializing a lazy association fails after the confirmed commit. Headers are not deferred.

**Test.** `RetryTest.confirmedCommitSendsItsDeferredOutput`.

**Cost.** None without an unknown outcome.
