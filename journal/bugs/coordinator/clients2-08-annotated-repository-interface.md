# An annotated repository interface throws

**Found** by a model, testing the real system (clients2/08). Every call ended with a `NullPointerException`.

**Cause.** The annotation was looked up on the proxy's final target only.

**Fix.** The lookup falls back to the proxy's class.

**Test.** `InitiatorOutcomeTest.annotatedRepositoryInterfaceBeginsTransaction`
