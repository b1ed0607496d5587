# `@Async` loses the transaction

**Found** by a model, testing the real system (spring/01). With an unrelated executor bean, a purchase committed without its debit.

**Cause.** Propagation decorated beans of three classes, and Spring falls back to an executor that is no bean.

**Fix.** A copy of Spring's `@Async` interceptor wraps whichever executor it selects. Other executor beans get a proxy. A discarded task rolls back.

**Failed attempt.** A subclass proxy for every bean broke Spring Security's executors, whose methods are final. Their delegates are wrapped instead.

**Test.** `ExecutorMatrixTest`
