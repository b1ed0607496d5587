# A committed credit was overwritten

**Found by.** A model, reading the code and the documents; another reproduced it.

**Symptom.** The committing thread read the balance without its credit, and stored it.

**Cause.** The credit waited for phase two.

**Fix.** Credits apply at once; see [history/01](history-01-credit-applied-twice.md).

**Test.** `CreditEquivalenceTest#randomStatementsGiveResultsOfBareDriver`, which fails on bee8636 on all four databases.
