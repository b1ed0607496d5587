# Default arguments and computed fields were not validated

**Found by** a model, testing the real system.

**Symptom.** An insert stored an undone rate or balance on PostgreSQL.

**Cause.** Only the body of a function was scanned, and `alias.function` did not count as a use of the row.

**Fix.** Both now count, and so does SQLite's `value IN table`.

**Test.** `UndoneDebitTest.computedFieldAndDefaultArgumentAreValidated`.
