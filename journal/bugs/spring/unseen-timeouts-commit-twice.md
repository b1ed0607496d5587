# A timeout without a signal committed the step and its fallback

**Found** by models, testing the real system and reading the code.

**Cause.** Nothing observed a timed `get` of a future that the application or Spring had created, a timeout of `allOf`, the cancellation of a Reactor chain, or any signal of RxJava. `completeOnTimeout` was inferred from a sample of the task's stack.

**Fix.** **Partial**; [lost-results.md](../../decisions/spring/lost-results.md) has the design and what remains. `TimeoutProbe`, `FutureDependents` and `PendingStages` cover `CompletableFuture`, `BlockerProbe` gRPC's futures, `FutureObservingExecutors` the `submit` of Spring's executors, `ChainWork` Reactor's cancellations, and `RxJavaWork` RxJava 3.
An executor that a post-processor needs early, or whose class cannot be extended, keeps Spring's own future. The first version refused the startup for the former, which `ConfigurationTest` showed.
`ObservedFutureTask` no longer extends `FutureTask`, so that `Future.state` calls its `isDone`; no test covers that, because the tests compile for Java 17.

**Test.** `FutureProgramTest`; `GrpcPropagationTest.callThatEndsAfterATimedGetCommitsOnlyIfItsCallerWaitsAgain`; `LostResultTest.timedGetOfPlainFutureWhoseTaskEndsDuringTheFallbackRollsBack` and `sampledTimeoutOfStageWhoseWorkEndsDuringTheFallbackRollsBack`; `ScheduledResultTest.cancellationOfRunningDebitRollsBack`, `substituteValueWhoseCallbacksFollowTheTaskRollsBack` and `rxJavaTaskCommitsOnlyIfItsResultIsDelivered`.

**Cost.** See the design. Spring's executor beans are class proxies, and each change of threads in an RxJava chain of a transaction has two proxies.
