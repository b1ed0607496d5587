# An unvalidated read missed its own credit

**Found by.** A model, testing the running system.

**Symptom.** It returned 100 instead of 105.

**Cause.** The comment also dropped the tables whose credits were applied early.

**Fix.** Credits apply at once; see [history/01](history-01-credit-applied-twice.md).

**Test.** `CreditEquivalenceTest#randomStatementsGiveResultsOfBareDriver`, which fails on bee8636 on all four databases.
