# The undo of a debit reused a version that was declared later

**Found by** a model, testing the real system (operator7/02).

**Symptom.** The undo left the undone version in the row, or failed forever on PostgreSQL with "multiple assignments to same column".

**Cause.** The record predates the declaration, so it has the version's increment as an ordinary counter. The undo subtracted that and also advanced the version.

**Fix.** The undo subtracts nothing from a version column.

**Test.** `LateVersionDeclarationTest`.
