# RETURNING old or new showed other undecided debits

**Found by.** A model, testing the real system (clients6/04).

**Symptom.** On PostgreSQL 18, a debit with `RETURNING to_jsonb(new)` returned 69 beside a debit of 30 that then rolled back. The balance was 99.

**Cause.** Only the table's label counted as a reference to the whole row.

**Fix.** `old`, `new` and any `RETURNING WITH` make the statement take the write lock. That clause also failed with 42601, because it followed the wrapper's own items. It now precedes them.

**Test.** `ReturnedRowTest`. Before version 18 it uses a column of that name, and omits `WITH`.
