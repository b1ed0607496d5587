# LAST_INSERT_ID() advanced inside a batch or a REPLACE

**Found by** a model, testing the real system.

**Symptom.** With MariaDB's driver, a batch of children stored the parent ids 1, 1, 2, 3. In suspected/11, a `REPLACE` that ran row by row left its last id.

**Cause.** The driver sends an insert batch as one statement unless keys are requested, and the capture requests them.

**Fix.** `LastInsertId` restores the value between the parts and sets the first id at the end, also in a replay. A batch that reads the function runs entry by entry, with two more round trips each; any other takes two more in all.
The gaps that a bulk insert leaves in the counter are not reproduced.

**Test.** `MysqlCaptureTest.lastInsertIdOfBatchAndReplaceMatchesDriver`.
