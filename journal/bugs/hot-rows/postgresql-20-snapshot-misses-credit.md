# REPEATABLE READ missed the transaction's own credit

**Found by.** A model, testing the running system.

**Symptom.** A wallet with a credit was deleted as empty.

**Cause.** The undo records were read in the old snapshot, and a deferred credit made no row version to conflict with.

**Fix.** Credits apply at once; see [history/01](history-01-credit-applied-twice.md).

**Test.** `CreditEquivalenceTest#randomStatementsGiveResultsOfBareDriver`, which fails on bee8636 on all four databases.
