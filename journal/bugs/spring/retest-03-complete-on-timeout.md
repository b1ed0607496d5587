# completeOnTimeout committed the task and the fallback

**Found** by a model, testing the real system. Both committed in 32 of 40 orders.

**Cause.** The woken caller often runs the future's callbacks, so the callback's thread does not show who has completed it.

**Fix.** If the future is complete while the task's stack is still inside its function, the value is a substitute. The stack is sampled when another thread runs the callback, and at the return. Wrapping the function would be exact, but the JDK's task does not expose it. A function that ends between the timeout and the sample is missed.

**Test.** `ScheduledResultTest.substituteValueOfRunningTaskRollsBack`

**Cost.** One stack sample if the caller overtakes the end of a task.
