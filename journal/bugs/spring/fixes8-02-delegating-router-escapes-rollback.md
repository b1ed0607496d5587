# A delegating data source escapes the rollback

**Found** by a model, testing the real system (fixes8/02). An insert stayed after `getTargetDataSource` was overridden or `setTargetDataSource` was called.

**Cause.** The target of a `DelegatingDataSource` bean was checked only at the startup.

**Fix.** Such a bean gets the guard of a router. Its class must therefore not be final. A read-only connection of a lazy proxy is exempt from the check of statements, because an unwrapped `readOnlyDataSource` must keep working.

**Test.** `LifecycleTest.replacedTargetOfDelegatingDataSourceIsVerified`
