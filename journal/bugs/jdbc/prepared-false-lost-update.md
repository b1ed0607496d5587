# A transaction without a concurrent writer failed with SQLSTATE 40001

**Found by** a model, testing the check for lost updates before its release.

**Symptom.** Two transactions failed in every retry: one that wrote to a query's rows before it iterated over the result, and one that debited, read, refunded and then replaced a balance.

**Cause.** `LostUpdateCheck` dated a read at the row's first getter instead of the query's execution. It also took a current value that equals the committed one as proof of another writer, although the value that was read was the branch's own.

**Fix.** A read is dated at the execution, and is not recorded after a rollback to a savepoint. The branch keeps the text and keys of its last 1,000 writes, and skips a read if writes before and after it may have changed that value.

**Open.** Such writes through a view, a trigger or a routine are not recognized. `LostUpdateTest#ownWriteThatRestoresValueThroughViewIsNoConflict` is expected to fail.

**Tests.** `LostUpdateTest#ownWriteBeforeIterationIsNoConflict`, `#ownWriteThatRestoresValueIsNoConflict` and `#resultOfRolledBackWriteIsNoConflict`. `#writesOfOtherRowsDoNotDisableCheck` shows that the exception is narrow.

**Cost.** No round trip. The writes' text is searched only after a value has differed.
