# A completion service or a poll hid a lost result

**Found** by a model, testing the real system. The task and the fallback both committed in every order.

**Cause.** A completion service gives the executor a future that always succeeds. `isDone` was not observed.

**Fix.** The inner task reports its exception to the running work. An `isDone` that returns false counts like a timed `get`, until a later one returns true or a `get` succeeds. `Future.state` of Java 19 is not observed, because the starter compiles for Java 17.

**Test.** `ScheduledResultTest.failedTaskOfCompletionServiceRollsBack` and `callerThatStopsPollingRollsBack`

**Cost.** None.
