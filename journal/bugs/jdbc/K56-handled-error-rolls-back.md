# A handled SQL error rolls back the global transaction

**Found by.** A model, comparing scripts with the bare driver.

**Symptom.** After a caught duplicate key in autocommit mode, or a local rollback, the next write fails with 40000.

**Cause.** Rule R2: a branch that tried to write and did not commit fails its transaction.

**Fix.** **None.** A service that handles the error and one that swallows it make the same JDBC calls: a failed write, perhaps other writes,
and a commit. Accepting the first commits the second without its write, which is a partly applied checkout. The error is clear and loses
nothing. A savepoint inside one local transaction handles an error without failing the branch.

A fix would contradict the guarantee that a failed branch prevents the commit even if its exception is swallowed
(`ConnectionContractTest#swallowedFailureCannotCommit`). Forgiving a failure once the same row is written again does not separate the two either:
a swallowed debit may be followed by an update of that row's status.

**Test.** `SessionEquivalenceTest#replayRepeatsHandledError` has the savepoint.
`SessionKnownIssueTest#writeFollowsHandledErrorInAutocommitMode` and `writeFollowsLocalRollback` are expected to fail.
