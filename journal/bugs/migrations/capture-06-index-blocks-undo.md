# A plain index blocked an undo forever

**Found by.** A model that tested release 0.4. The index was built while an undecided update hid the only value that it rejects. The undo was retried without end, and could not be resolved.

**Cause.** Every index that is not unique counted as harmless, and phase two retried every error that it did not know.

**Fix.** An index with an expression waits. On PostgreSQL, one on plain columns waits if a record has a large value of them. That check takes no lock. A migration's transaction that has run only DDL therefore repeats it after the build, and then rolls back and waits (`MigrationRaceTest#plainIndexWaitsForALargeValueThatCommitsBeforeItsLock`). Elsewhere a write can still slip in before the build; `PermanentFailures` then makes the undo a conflict.

**Test.** `DdlClassificationTest#plainIndexWaitsForTheUndoOfALargeValue`, `RecordedDefinitionTest#valueThatANewIndexRejectsIsAConflict`.
