# A slow stage gives 500 for a committed retry

**Found by** a model, testing 8179dae0 on the real system (fixes18/01).

**Symptom.** The first attempt joins a future that has a stage of 1.3 s, and rolls back. The retry commits, and the caller gets 500.

**Cause.** If the completing thread stays unknown for 1 s, `ObservedResult` counts every candidate transaction, including one that only waited.

**Failed attempt.** Omitting every waiter was the previous rule. It gave 200 after a rollback if the waiter's own task had completed the future (fixes17/01).

**Second failed attempt.** 930147f6 omitted a waiter only if no other thread had bound its context. But a waiter also runs stages of the future that it joins, with its context, and so completes their futures.
A model that tested it on the real system got 200 with an undone value from such a stage. The stack is the same for the joined future and for a dependent one, so it was reverted.

**Test.** In `SharedResultTest`, `transactionThatWaitsBehindSlowStageDoesNotDecideTheResult` and `transactionBesideSlowStageDoesNotDecideTheResult` are expected to fail.
`stageThatWaitingTransactionRunsFollowsTheOutcome` fails with the second attempt.

**A race in the first test.** As an expected failure it passed once, which fails the build. The waking thread and the completing one take stages from one stack, and the waking one could take the only slow stage, which did nothing there.
A standalone loop showed that in 14 of 5,000 runs. The test now adds the stage twice, and the waking thread blocks in its copy until the other has started one: 0 of 5,000.

**Closed** in release 0.4 by `journal/decisions/spring/transactional-results.md`, which deletes the classes named here.
