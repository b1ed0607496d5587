# A credit's predicate ignored earlier credits

**Found by.** A model, testing the running system.

**Symptom.** Three of one available unit were reserved.

**Cause.** The predicate ran on a row without the deferred amounts.

**Fix.** Credits apply at once; see [history/01](history-01-credit-applied-twice.md).

**Test.** `CreditEquivalenceTest#randomStatementsGiveResultsOfBareDriver`, which fails on bee8636 on all four databases.
