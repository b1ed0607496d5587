# A debit is refused although an undo then returns the amount

**Found by** a model, reading the code.

**Symptom.** The guard counts 0 while another debit is undecided.

**Cause.** A failed debit does not depend on other debits.

**Fix.** **None.** Attempt: a failed debit waits for the debit marks of its row, at most twice. The test then passed, but in `ReservationTest.manyThreadsNeverOversell` buyers of the sold-out row got 40001 instead of 23514 in all six configurations. Each holds its own reservation while it waits for the others.

**Test.** `SessionKnownIssueTest.guardOfDebitWaitsForAmountThatUndoReturns` is expected to fail.

**Closed** by [failed-debits.md](../../decisions/hot-rows/failed-debits.md). The test passes, and `FailedDebitTest` has further cases.
