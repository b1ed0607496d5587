# The printed MariaDB schema restarts the undo sequence at 1

**Found by.** A model, as a remainder of [operator5/01](../operations/operator5-01-dump-lacks-procedures.md). Another confirmed it.

**Symptom.** After a restore without `quorate_undo_sequence`, the operator runs the output of `quorate schema mariadb`. An undecided transaction with restored records writes the same row again
and rolls back. Its records are undone in the wrong order, and the undo is parked with "was changed outside Quorate". Both sequences of values that were tried were parked; neither gave a wrong row.

**Cause.** The printed statement has no `START WITH`. Only `wrap` computes one, and only for a missing sequence.

**Fix.** The statements compute `START WITH` in SQL, and `wrap` runs the same ones. They use a user variable, because a compound statement would need a delimiter in each script.
The same mistake arose if the schema was created before the tables were restored. So an instance also advances the sequence past the stored records before its first write to a server.
A model that tested this found that an instance which started under `read_only` never did (fixes22/03). Its first branch now completes the advance.

**Cost.** The account that runs the statements needs `SELECT` on `quorate_undo`. An instance runs up to two more statements for each server.

**Test.** `DatabaseMoveTest#printedSchemaStartsAMissingSequenceAfterThePendingRecords`, `#existingSequenceAdvancesPastRestoredRecords`, `#firstBranchAdvancesTheSequenceIfThatWasDeniedAtTheStart`.
