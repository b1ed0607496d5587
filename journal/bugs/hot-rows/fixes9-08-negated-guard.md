# A negated guard used an undone debit

**Found** by a model, testing the real system (fixes9/08). A debit with `false = (id = 1 AND quantity > 50)` matched only because of a debit that was undone, and committed.

**Cause.** Only the text after a guard was checked for operators.

**Fix.** Each parenthesis around a guard must also start the predicate, or follow `AND` or `OR`. Otherwise the debit takes the write lock.

**Test.** `UndoneDebitTest.guardThatIsARightOperandOrArgumentIgnoresUndoneDebit`
