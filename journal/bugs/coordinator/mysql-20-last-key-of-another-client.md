# The last generated key was another client's

**Found by.** A model, testing the running system.

**Symptom.** After a lock wait, an order line joined another customer's order. postgresql/10 is the same with `currval`.

**Cause.** Any insert cleared the flag for a lost key, also one that generated none, or used another sequence.

**Fix.** The wrapper no longer infers. After a change of connection, or a replay that rolled back an insert, it erases the session's value:
`LAST_INSERT_ID(0)`, `DISCARD SEQUENCES`, or row 0 of a temporary table on SQLite. A read of the erased value fails with 40001. MariaDB
cannot erase the values of sequences, so those are tracked by name. The cost is a round trip after such a wait, and one for each later read
of the key.

**Test.** `SessionEquivalenceTest#conflictBeforeAnyStatementKeepsResultOrFails` puts a lock wait before each statement of a script, and
leaves another client's state in the idle connections. It fails on bee8636 on all four databases.
