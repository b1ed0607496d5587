# `restore` inserted a row that was deleted after the report

**Found by.** A model, testing the real system (operator/21).

**Symptom.** Another writer's committed deletion was reverted, although no report had named the row.

**Cause.** The digest omitted absent rows.

**Fix.** It includes them.

**Test.** `ConflictTest#restoreInsertsNoRowThatWasDeletedAfterReport`.
