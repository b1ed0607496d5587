# A local data-modifying WITH used another client's `currval`

**Found by.** A model, reading the code and the documents; another reproduced it.

**Symptom.** A line was committed on another purchase.

**Cause.** A statement that the planner refuses was assumed to use no session state.

**Fix.** Its effects are found from its tokens like any other's; see also [mysql/20](mysql-20-last-key-of-another-client.md).

**Test.** `SessionEquivalenceTest#conflictBeforeAnyStatementKeepsResultOrFails` puts a lock wait before each statement of a script, and
leaves another client's state in the idle connections.
