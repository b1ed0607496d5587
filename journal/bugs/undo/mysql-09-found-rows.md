# FOUND_ROWS() counted an undone row

**Found by.** A model, testing the running system.

**Symptom.** The count was committed.

**Cause.** It became a constant in the next statement, and no replay compared it.

**Fix.** It is part of its query's compared result. That query is no longer streamed.

**Test.** `SessionEquivalenceTest#conflictBeforeAnyStatementKeepsResultOrFails` puts a lock wait before each statement of a script, and
leaves another client's state in the idle connections.
