# A seed was lost beside a transaction's second branch

**Found by** a model that tested the real system. Release 0.4 has it too.

**Symptom.** `INSERT ... ON CONFLICT DO NOTHING` skipped a row that was then undone. If the branch had deleted the key instead, its undo was parked.

**Cause.** A later branch omits the migration key of a table that its transaction has a record of, because a migration waits for that record. A seed waits only for records that change a key.

**Fix.** A seed holds a second key. A later branch checks it if it changes a key, and no earlier record of its transaction has inserted or deleted a row of that table.
Making the seed wait for every record was rejected, because one long transaction would then stop all writers of the table.

**Test.** `MigrationRaceTest#laterBranchChangesNoKeyDuringASeed`.

**Cost.** One more advisory lock in the commit of such a branch. An instance of 0.4 does not check it.
