# A query in a dependent stage failed a postponed debit

**Found by** a model, testing 1f1c3f3e on the real system (fixes25/01).

**Symptom.** After a debit of a contended row, the thread completed a future whose stage ran a query. 36 of 40 orders rolled back.

**Cause.** The query runs the postponed debit, and the check of [fixes24/03](../spring/fixes24-03-stolen-task-joins-open-branch.md) took that for a write of the stage.

**Fix.** `HotDebit` always binds the debit's own context for it.

**Test.** `CombinedDebitTest.queryInADependentStageRunsThePostponedDebit`.
