# A slow stage gives 500 for a committed retry

**Found by** a model, testing 8179dae0 on the real system (fixes18/01).

**Symptom.** The first attempt joins a future that has a stage of 1.3 s, and rolls back. The retry commits, and the caller gets 500.

**Cause.** If the completing thread stays unknown for 1 s, `ObservedResult` counts every candidate transaction, including one that only waited.

**Not fixed.** Omitting the waiter was the previous rule, and gave 200 after a rollback (fixes17/01), which is worse. Untried: omit it unless another thread has bound its context.

**Test.** `SharedResultTest.transactionThatWaitsBehindSlowStageDoesNotDecideTheResult`, expected to fail. It is the test that 8179dae0 had weakened.

**A race in that test.** It passed once, which fails the build. The waking thread and the completing one take stages from one stack, and the waking one could take the only slow stage, which did nothing there.
A standalone loop showed that in 14 of 5,000 runs. The test now adds the stage twice, and the waking thread blocks in its copy until the other has started one: 0 of 5,000.
