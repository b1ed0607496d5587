# A replay ran under a later USE or SET

**Found by.** A model, testing the running system.

**Symptom.** Another tenant's row was debited.

**Cause.** A rollback does not revert these statements.

**Fix.** Such a statement after any other makes the transaction unreplayable, as does SQLite's `PRAGMA`. A conflict then costs a 40001.

**Test.** `SessionEquivalenceTest#conflictBeforeAnyStatementKeepsResultOrFails` puts a lock wait before each statement of a script, and
leaves another client's state in the idle connections.
