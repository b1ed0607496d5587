# A slow stage gives 500 for a committed retry

**Found by** a model, testing 8179dae0 on the real system (fixes18/01).

**Symptom.** The first attempt joins a future that has a stage of 1.3 s, and rolls back. The retry commits, and the caller gets 500.

**Cause.** If the completing thread stays unknown for 1 s, `ObservedResult` counts every candidate transaction, including one that only waited.

**Failed attempt.** Omitting every waiter was the previous rule. It gave 200 after a rollback if the waiter's own task had completed the future (fixes17/01).

**Fix.** A waiter is omitted only if no other thread has ever bound its context (`TransactionContext.isConfinedToCallingThread`), and its stack shows a wait outside any stage.
The completing thread is then another one, and cannot have that context. So the omission gives the answer that a fast stage gives. It applies only to the sources of a stage, not to the returned future itself.

**Still open.** The status stays 500 behind a stage of over 1 s if the first attempt has started a task, does not wait in `join` or `get`, or if the handler returns the joined future itself.
The completing thread has then run no code of the starter, and `futureThatOwnTaskCompletesBehindSlowStageFollowsTheOutcome` shows that it can be the attempt's own task.

**Test.** `SharedResultTest.transactionThatWaitsBehindSlowStageDoesNotDecideTheResult`, which 8179dae0 had weakened. `transactionBesideSlowStageDoesNotDecideTheResult` is expected to fail.

**A race in the first test.** As an expected failure it passed once, which fails the build. The waking thread and the completing one take stages from one stack, and the waking one could take the only slow stage, which did nothing there.
A standalone loop showed that in 14 of 5,000 runs. The test now adds the stage twice, and the waking thread blocks in its copy until the other has started one: 0 of 5,000.
