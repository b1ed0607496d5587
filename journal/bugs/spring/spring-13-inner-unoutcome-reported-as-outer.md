# An inner outcome is reported as the outer one

**Found** by a model, testing the real system (spring/13). A rolled-back checkout was queried as committed.

**Cause.** The inner transaction's `OutcomeUnknownException` left the outer method unchanged.

**Fix.** It becomes the cause of an `OutcomeUnknownException` without an id. The first fix used a `TransactionRolledBackException`, which [invited a double write](inner-unknown-outcome-is-repeated.md).

**Test.** `InitiatorOutcomeTest.unknownOutcomeOfInnerTransactionIsReportedWithoutItsId`
