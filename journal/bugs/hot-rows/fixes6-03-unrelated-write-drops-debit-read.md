# An unrelated write ends the validation of debits

**Found** by a model, testing the real system (fixes6/03). A balance with an undone debit was saved after an audit write.

**Cause.** The first write validated the query without its debit keys, and the scope then removed it.

**Fix.** The query stays with only its debit keys until a write has validated those too. Each write visits such queries.

**Test.** `UndoneDebitTest.unrelatedWriteKeepsTheEarlierReadOfUndoneDebit`
