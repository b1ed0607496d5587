# A debit commits because of an undone debit

**Found** by a model, testing the real system (fixes6/07). Its guard was a minimum of a generated column, or `(quantity > 50) = false`.

**Cause.** Both passed for minimum guards, although a debit makes them true.

**Fix.** A debit takes the write lock if its predicate names a generated column, or uses a guard as an operand. Such debits of one row are no longer concurrent.

**Test.** `UndoneDebitTest.guardThatADebitMakesTrueWaitsForIt`
