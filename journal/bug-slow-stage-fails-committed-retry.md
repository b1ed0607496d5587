# A slow stage gives 500 for a committed retry

**Found by** a model, testing 8179dae0 on the real system (fixes18/01).

**Symptom.** The first attempt joins a future that has a stage of 1.3 s, and rolls back. The retry commits, and the caller gets 500.

**Cause.** If the completing thread stays unknown for 1 s, `ObservedResult` counts every candidate transaction, including one that only waited.

**Not fixed.** Omitting the waiter was the previous rule, and gave 200 after a rollback (fixes17/01), which is worse. Untried: omit it unless another thread has bound its context.

**Test.** `SharedResultTest.transactionThatWaitsBehindSlowStageDoesNotDecideTheResult`, expected to fail. It is the test that 8179dae0 had weakened.
