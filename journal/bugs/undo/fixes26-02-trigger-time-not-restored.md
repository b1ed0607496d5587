# Some times that a trigger can yield were not restored

**Found by** a model, testing [the first fix](trigger-modification-time.md) on the real system (fixes26/02).

**Symptom.** The time of the undo stayed in a row with two time columns, beside an unrestorable row, and beside another table's safe trigger.

**Cause.** Only one column's time was tried, one mismatch rolled back 200 rows, and any safe trigger disabled the step.

**Fix.** Each time column is tried in turn, and the rows that matched are written again without the others. A row is skipped only if a safe trigger has left it different from its planned image.

**Cost.** Up to four updates per row and time column. A DATETIME from 2038 on is not tried.

**Test.** The last three tests of `TriggerTimeTest`.
