# A write was based on an undone debit

**Found by.** A model, reading the code and the documents; another reproduced it.

**Symptom.** A listing was marked sold out with a stock of 1. In postgresql/06, a later call stored the value that an earlier one had read.

**Cause.** A read depended on debits only if the same context assigned the column.

**Fix.** It depends on them if it may use a reservable or generated column: by name, by `*`, as a whole row, or through a view or a routine.
A debit that returns the column, or compares it other than with a minimum, takes the write lock. The cost: an ORM that loads the whole
entity of a hot row waits for its debits, and two transactions that debit and then read can deadlock.

One dependency remains by design: the guard of a debit can refuse an amount that an undo later returns. A refused buyer already holds its
reservation, so two of them would wait for each other.

**Test.** `UndoneDependencyTest#resultThatDiffersFromRestoredRowsIsNeverStored` finds on the bare driver which writes change each query, and
undoes those under a reader. Also `callThatOnlyReadsUndoneDebitFails`.
`SessionKnownIssueTest#guardOfDebitWaitsForAmountThatUndoReturns` is expected to fail.
