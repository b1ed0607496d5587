# A future's stage joins another request's transaction

**Found** by a model, testing the real system (spring/02). With a cached future, one checkout committed the debit of another.

**Cause.** The thread that completes a future submits its stages, and the JDK records no registrant.

**Fix.** A binding records the number of `CompletableFuture.postComplete` frames on its stack. With more of them, a branch or call is refused and rolls the bound transaction back; tasks inherit that state. `bindExecutor` gives a stage its own transaction.
It costs a stack walk per binding, branch and call, and stages of an unshared future need `bindExecutor` too.

**Rejected.** Running such stages without a context would make their writes local with `strict=false`.

**Left open.** A stage whose completing thread has no transaction is indistinguishable from a local write (K11); only `strict=true` refuses it. Listeners of a shared Guava future, and a
serializing executor that is no bean, are not detected.

**Test.** `ExecutorMatrixTest.stageOfSharedFutureDoesNotJoinTheCompletingTransaction`

**Closed.** Guava's listeners and sequential executor are detected, and strict mode is the default; see `journal/decisions/jdbc/scopes.md`.
