# An executor's proxy bypassed an override of `submit`

**Found** by a model, testing the real system. A task lost its tenant, a retrying wrapper saw no exception, and `get` hung if the wrapper threw before the task. The same model suspected that `get` hangs after a shutdown.

**Cause.** The proxy submitted its own future as the task, and discarded the executor's future. An override wrapped the former, and a shutdown cancelled the latter.

**Fix.** An executor that overrides `submit` or `execute` gets no proxy. For the others, the proxy passes its future to `execute`, so there is only one future.

**Test.** `LostResultTest.overrideOfSubmitWrapsTheTaskOfItsCaller` and `shutdownCancelsAQueuedSubmission`

**Cost.** A timed `get` on such a subclass is not seen.
