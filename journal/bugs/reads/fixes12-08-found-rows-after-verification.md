# FOUND_ROWS() after a view or a procedure had the count of the wrapper's query

**Found by** a model, testing the real system.

**Cause.** The commit of a read verifies the tables behind a view or a routine. The wrapper also looks up the tables of the calling statement before that runs.

**Fix.** The count is saved before such a verification, which costs it a round trip. A statement that names a table or a stored function is refused unless the count is saved.

**Test.** `FoundRowsTest#valueOfProcedureOrViewSurvivesTheVerificationOfItsDefinition`, `#queryOfATableReadsOnlyASavedValue`.
