# A user variable had another client's value, or an undone one

**Found by.** A model, testing the running system.

**Symptom.** 70 was debited instead of 5.

**Cause.** Only `INTO` and `:=` in the statement's own text counted as assignments, and a replay started from the assigned values.

**Fix.** `SessionEffects` also covers the arguments of `CALL` and the bodies of routines, views and triggers; a routine with an unknown body
keeps the connection. A variable is saved before its first assignment in a transaction, for a round trip, and restored before a replay. A
write that reads `PREVIOUS VALUE` is not replayed. Variables that an unknown body assigns are not restored.

**Test.** `SessionEquivalenceTest#conflictBeforeAnyStatementKeepsResultOrFails` puts a lock wait before each statement of a script, and
leaves another client's state in the idle connections.
