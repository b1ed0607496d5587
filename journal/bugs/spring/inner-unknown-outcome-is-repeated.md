# A retry repeats an inner transaction that has committed

**Found** by a model, testing the real system in prepared mode with a delayed `COMMIT PREPARED`. One request wrote its row twice.

**Cause.** The outer method reported an inner `OutcomeUnknownException` as its own `TransactionRolledBackException`, which the documented `@Retryable` repeats. `CommitNotVisibleException` made that frequent, but a lost commit reply had the same effect.

**Fix.** `InnerOutcomes` records each unknown outcome in the enclosing methods' transactions, also if the application catches it. Their rollback, conflict or refusal becomes an `OutcomeUnknownException`. It has no id, so that [no caller takes the inner outcome for the outer one](spring-13-inner-unoutcome-reported-as-outer.md). A retry annotation that repeats any exception runs the method again only after the cluster has confirmed the inner rollback.

**Not changed.** An inner commit that returned normally does not alter the outer rollback's exception: an audit record beside a retried checkout is ordinary use. An inner transaction in a called service has [its own entry](callee-unknown-outcome-is-repeated.md).

**Test.** `RetryTest.innerCommitWithLostReplyIsNotRepeated` and `rollbackAfterCaughtUnknownOutcomeIsNotRepeated`.

**Cost.** One outcome query for each such retry. A method that catches an inner unknown outcome and then loses a conflict gets 504 where it used to be retried.

**Elsewhere.** The test support's `UNKNOWN_COMMIT` took an invisible commit for a failed one, and threw `IllegalStateException`. `FailingCommitsTest` shows it.
