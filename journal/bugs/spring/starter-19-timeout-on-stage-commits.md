# A timeout on a stage of an asynchronous call did not roll back

**Found** by a model, testing the real system. 5 of 5 orders had a debit and an invoice.

**Cause.** Only the future that `sendAsync` returned was observed, and only for `cancel` and `orTimeout`. The commit waited for the abandoned call, and accepted its receipt. Tasks had no such check at all.

**Fix.** `ObservedFuture` records every timeout on a future and its stages, and `PendingWork` refuses the writes of work whose result was lost. One case remains. See [lost-results.md](../../decisions/spring/lost-results.md).

**Test.** `LostResultTest.workThatEndsDuringItsFallbackRollsBack` and `workThatOutlastsItsFallbackRollsBack`, `GrpcPropagationTest.timeoutOfFutureStubRollsBack`

**Cost.** One more future for each asynchronous call or task. No wait.
