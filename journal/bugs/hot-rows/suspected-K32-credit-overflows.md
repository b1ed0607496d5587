# A committed credit could not be applied

**Found by.** A model, reading the code and the documents; another reproduced it.

**Symptom.** A credit beyond the column's type, or its domain (postgresql/27), committed and stayed unapplied.

**Cause.** Phase one checked only that the row existed.

**Fix.** Credits apply at once; see [history/01](history-01-credit-applied-twice.md). The statement now fails.

**Test.** `CreditEquivalenceTest#randomStatementsGiveResultsOfBareDriver`, which fails on bee8636 on all four databases.
