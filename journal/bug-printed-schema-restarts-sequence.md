# The printed MariaDB schema restarts the undo sequence at 1

**Found by.** A model, as a remainder of [operator5/01](bug-operator5-01-dump-lacks-procedures.md). Another confirmed it.

**Symptom.** After a restore without `quorate_undo_sequence`, the operator runs the output of `quorate schema mariadb`. An undecided transaction with restored records writes the same row again
and rolls back. Its records are undone in the wrong order, and the undo is parked with "was changed outside Quorate". Both sequences of values that were tried were parked; neither gave a wrong row.

**Cause.** The printed statement has no `START WITH`. Only `wrap` computes one, and only for a missing sequence.

**Open.** No fix was tried. A service that may create the sequence avoids the bug, if it starts first.

**Test.** Expected to fail: `DatabaseMoveTest#printedSchemaStartsAMissingSequenceAfterThePendingRecords`, which drops the sequence and runs the statements that the command prints. It passes if `wrap` creates the sequence.
