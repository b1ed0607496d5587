# A successful Reactor or RxJava task rolled back

**Found** by a model, testing the real system. 15 of 15 tasks on an `ExecutorService` bean rolled back.

**Cause.** These schedulers cancel the future when the task has delivered its signal, and every cancellation counted as a lost result.

**Fix.** A cancellation on the task's own thread is no loss, unless a `get` sees it. A timeout cancels from another thread, so it still counts. So does a `blockFirst` after a change of threads, if the task has not ended yet.

**Test.** `ScheduledResultTest.schedulerThatDisposesItsOwnTaskCommits`

**Cost.** None.
