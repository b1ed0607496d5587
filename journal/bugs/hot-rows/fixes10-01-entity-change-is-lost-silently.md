# An entity change is lost silently

**Found** by a model, testing the real system (fixes10/01). A purchase committed without the debit of a detached entity, with a successful status.

**Cause.** 9c0351f9 deferred the refusal to the end of the request. By then the purchase had committed, and several kinds of response bypassed the check.

**Fix.** That part of 9c0351f9 is reverted, so the first later commit is refused. The cost: fixes6/06, a needless refusal, is open again.

**Test.** `SuspensionTest.laterLocalTransactionDoesNotCommitWithoutAnEarlierChange`
