# A starting instance failed its queries on MySQL

**Found by** a model, testing release 0.4.

**Symptom.** While one branch was undecided, each query of a new instance failed with SQLSTATE 40001 after 2 s.

**Cause.** The wait for recovered branches preceded a transaction's first statement, whatever that was.

**Fix.** It precedes only statements that may lock or write.

**Tests.** `MysqlPreparedTest#startingInstanceAnswersQueriesBesideUndecidedBranch`.
