# An undo with a statement of over 15 s never finishes

**Found by** a model, testing release 0.4 on PostgreSQL.

**Symptom.** The deletion of 80 inserted rows took 25 s because of a foreign key without an index. After 150 s and seven attempts, all rows remained.

**Cause.** The doubled network timeout belonged to the connection. It had been reset by the time the abandoned statement released its locks.

**Fix.** `UndoAttempts` keeps the timeout for each transaction: one minute after the first expiry, and four times as long after each further one. Such an undo runs on the second connection, so it delays no other.
If a combined statement or a commit expires, its undos get that timeout and their own statements. The same case ends after two attempts and 46 s.

**What remains.** The first attempt delays its batch by 5 s, and the server runs its statement to the end. Each instance learns the timeout by itself.

**Test.** `UndoProgressTest.undoThatExceededTheNetworkTimeoutContinuesBesideTheOthers`.
