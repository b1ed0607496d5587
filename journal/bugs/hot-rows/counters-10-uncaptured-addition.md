# A local write that is not captured ignored the bounds

**Found** by a model, testing the real system (counters/10). A debit in a `WITH` clause, through a view or in a procedure took a balance to -40.

**Cause.** Only the capture checks bounds and increments versions.

**Fix.** `UncapturedCounterCheck` refuses such a statement before it runs, if its text or a routine's assigns a reservable column. It may run if a `CHECK` or a literal proves the bound, and it needs no increment. A check afterwards would have to scan the table, and could not increment versions. Dynamic SQL and code that is declared safe [came later](hidden-assignment-ignores-bound.md). An instance that refuses the table [was unchecked too](refusing-instance-ignores-bound.md).

**Test.** `AdditionFormTest.uncapturedAdditionIsRefusedUnlessTheDatabaseChecksTheBound`

**Cost.** An application that debits through a procedure or a view needs a `CHECK`.
