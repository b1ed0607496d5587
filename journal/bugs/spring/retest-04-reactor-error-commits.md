# A Reactor timeout or error committed the write and the fallback

**Found** by a model, testing the real system. Both committed in every order, with a task on a plain executor and with a `zip`.

**Cause.** Only the cancellation of an open call or of a future was observed.

**Fix.** **Partial.** `ChainWork` collects the tasks and calls upstream of the subscriber and of each `timeout`, `subscribeOn` and `publishOn`. An error signal there loses their results. Observing every operator would roll back a write for a handled error of a later lookup. A `timeout` with a fallback publisher signals no error, and RxJava has no hook in the starter, so both remain open on a plain executor.

**Test.** `ScheduledResultTest`. `reactorTimeoutWithFallbackPublisherRollsBackOnPlainExecutor` is expected to fail.

**Cost.** One subscriber and one set for each such point in a transaction. The hooks are installed whenever Reactor is on the class path.
