# A replay released a lock that a function had taken

**Found by.** A model, testing the running system.

**Symptom.** A committed debit was overwritten. MariaDB and MySQL had it too.

**Cause.** Under READ COMMITTED earlier reads were not compared, unless the statement's own text took a lock.

**Fix.** They are compared after any routine that may lock or write, or whose body is unknown.

**Test.** `SessionEquivalenceTest#replayComparesReadThatLockOrIsolationProtected`.
