# Debits and upserts wait for the writers of other rows

**Found** by a model, testing the real system (fixes6/08). A debit with `sold < 50` waited for a sale of any row, and an upsert with a UUID default for any writer.

**Cause.** The mark of an addition had no row, and a key with an unknown value covered its table.

**Fix.** An addition also marks its row and column, which a write by primary key reads instead. A UUID default and, with one `ON CONFLICT` target, the other keys select no row. A debit by another key, and a MySQL upsert whose unique value is an expression, still wait for the table.

**Test.** `UndoneDebitTest.guardDoesNotWaitForAdditionToAnotherRow`, `UpsertKeyChangeTest.randomDefaultKeyDoesNotWaitForOtherRows`
