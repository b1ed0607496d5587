# `currval(pg_get_serial_sequence(...))` turned a lock wait into 40001

A model found it while testing the fixes of replays: after an insert with that expression, a contended update failed instead of waiting.

Cause: `SessionEffects` took the inner function's name for a MariaDB sequence, whose previous value no replay can repeat.

Fix: a name before a parenthesis is no sequence, so the statement is handled like one with `currval('name')`.

Test: `SessionEquivalenceTest.replayRepeatsInsertThatReadsSerialSequence`.
