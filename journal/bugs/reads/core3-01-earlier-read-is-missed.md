# A thread's earlier read was missed, forgotten or never cleared

**Found by** a model, testing the real system.

**Symptom.** An undone value was saved after a read by index (core3/01), of a debit (04), or after a rejection or an increment (05). A retry that read by another key kept failing (09).

**Cause.** Queries were matched by the marks of the new write, without their debit keys. A rejection disabled the whole query, and any write superseded a row.

**Fix.** A query that is not by primary key applies to every row of its table, with the debits that it may use. A rejection is per row, and ends with any query of the table. Only an assignment supersedes. A retry without a read still fails for up to 30 s.

**Test.** `EarlierReadTest` and `UndoneDebitTest.earlierReadOfUndoneDebitIsNotSavedInTextColumn`. The seeded test of copies found that plans do not identify a statement, because the catalog replaces them.
