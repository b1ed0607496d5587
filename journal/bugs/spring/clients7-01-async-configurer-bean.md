# An `AsyncConfigurer`'s executor bean was never initialized

**Found by** a model, testing the real system (clients7/01).

**Symptom.** With `@Bean` on `getAsyncExecutor`, each `@Async` call failed. For an after-commit listener that is only logged, so the order committed without the listener's write.

**Cause.** The advice that wraps the configurer's executor also intercepted the container's call of the factory method. The bean was the wrapper, which has no lifecycle.

**Fix.** The advice returns the executor itself to the container, and for a covariant return type. The bean then propagates like any other executor bean.

**Test.** `AsyncConfigurerTest`
