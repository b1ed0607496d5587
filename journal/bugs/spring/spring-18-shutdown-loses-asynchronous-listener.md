# A shutdown loses an `@Async` listener

**Found** by a model, testing the real system (spring/18). With virtual threads, a receipt was never stored.

**Cause.** The shutdown waited only for the task's submission.

**Fix.** It also waits for the tasks that callbacks submit. A crash still loses callbacks (K8): they are closures in memory, and a confirm-only action is their durable form.

**Test.** `LifecycleTest.shutdownWaitsForAsynchronousListener`
