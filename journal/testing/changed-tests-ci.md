# Two tests that failed in CI and passed on most runs

| Test | Cause | Change |
|---|---|---|
| `EventCrashTest.loadWithKilledServicesAndLeaderDeliversExactlyTheCommittedEvents` | The test was wrong. An initiator that is killed between its begin and its branch leaves no row for the relay to wait for, and stays `UNDECIDED` for its 5 s timeout. Usually another transaction of that process has a branch, and keeps the relay waiting as long. Stopping all four threads after their begin reproduced it in one of two runs: the relay ended after 1 s, with 4 undecided | It waits until each attempt is decided. Every assertion remains, so `EXPIRED` and a transaction that never ends still fail. The same moment can also leave the outbox empty, which failed a precondition in two of four forced runs; the test then kills another service |
| `OperatorCommandsTest.recoveryNeedsEvidenceThatGroupHasNoLeader`, and the same step of `groupsAreRecoveredAndForgottenUndoRecordsListed` | **Not reproduced**, and CI kept no message. It passed 150 times in a row, 36 times with eight JVMs on three cores, and over 160 times with syncs delayed by up to 2 s. A pending election is not the cause, because two running voters already refuse the recovery | Two causes remain by reading, and both are closed; see below |

1. With TLS, each request first asks a majority for revocations, within 1.5 s. A node that misses that makes the command refuse with another reason, which is
   right. The tests now repeat the command until it names the leader. Each attempt must still exit with 1, so one accepted recovery fails the test.
2. `EmbeddedCluster.findFreeAddresses` did not reserve its ports. Another JVM could take one before its node started, or listen at an address that the test expects to
   refuse connections. `PortReservations` now holds the UDP port of the same number.

`.ci/run` ends with the failures of both builds, so the next failure keeps its message.

## Second reading

Both tests are as strict as before. `EventCrashTest` still compares purchases and deliveries with the final outcomes, and still requires a stored event. It no longer bounds when an
attempt without a branch is decided, which `DecisionTest` covers. In `OperatorCommandsTest`, an exit code other than 1 ends the repetition with a failure. The cause of its one failure remains unknown.

## `SessionEquivalenceTest#conflictBeforeAnyStatementKeepsResultOrFails`

It failed once with the amount NULL instead of 0, and that was not reproduced. One script selects a missing row into `@amount`, which keeps the session's earlier value. The test sets 70 in
each idle connection, and can miss one that is new or borrowed. On such a session the bare driver also stores NULL. That script now sets 70 on its own connection before its transaction.
A null-safe comparison was tried first. A second reader rejected it, because it would accept a replay that loses the variable.

## Tests that failed if a check took 100 ms

After CI had met an untested branch of `QueueTicketTest`, a model searched for other races. A local query treats a check without a reply after 100 ms as an outage, and is then validated in the database.
A busy machine can cause that in any test. With half of the replies delayed by 110 to 310 ms, these tests failed:

| Test | Cause | Failures before and after the change |
|---|---|---|
| `CachedIdentityTest#readWaitsAfterAChangeOfThePrimaryKey` | The database's validation omits the identity patterns, so the query returns the undecided write. That is [a known issue](../bugs/migrations/query-uses-former-key.md) of outages | 4 and 0 of 16 |
| `QueueTicketTest#queryOfAnotherConnectionIgnoresTheTicket` | The query timed out after 10 s. By reading, a query ignores its instance's tickets only while the circuit is closed, and does not look again during its wait. That remains in the product | 3 and 0 of 16 |
| Two tests of local queries in `RoundTripTest` | They counted the scan, or missed the check | 14 and 0 of 16 |

`ServiceInstance` now returns such a check only with its reply, so only an interceptor can cause an outage. No assertion changed. The tests of outages use an interceptor or their own cluster.

The first gap has no `@ExpectedToFail` test, because one would pass by chance whenever its query timed out or its cached definition expired.

An agent also paused threads at random method entries, for 1 to 150 ms. The newest concurrent tests and the concurrent `@ExpectedToFail` tests of the JDBC wrapper and the starter passed at least one such run each, and the tests of the last fixes at least two.
The older tests' branches on the outcome of a race were read, and none was wrong.

**Second reading.** `PostgresqlPreparedTest` only gained a wait, so it is as strict as before. So is `QueueTicketTest`: each of its two deadlock tests accepts either victim, as the former test did,
and they keep every assertion on the rows. The victim's error must now also have the SQLSTATE 40001, and each branch has a test that normally takes it.

## `NonTransactionalWriteTest#newTriggerDoesNotFireForPreparedStatement`

It failed once in CI on a busy machine, and the test was wrong. The refusal rolls the transaction back, so the undo of the earlier updates fired the trigger in a race with the assertion on the ledger.
With a pause of 1.5 s before that assertion, 10 of 10 cases failed. The test now holds phase two until after it, and 10 of 10 pass with that pause. No assertion changed.

The first attempt timed out, because `resumeClusterDeliveries` relied on the leader to repeat an unanswered batch, which it did not within 60 s. It now delivers those batches itself, which also closes a race in `LostConnectionTest`.

The same pause was then injected into the 52 JDBC tests that use the database between a failure and their rollback, on PostgreSQL and MariaDB.
Only `PostgresqlDefinitionTest#preparedWriteIsRefusedBeforeNewTriggerFires` failed too, in 2 of 2 cases. With the same change, 10 of 10 pass.

A second model read the changes of `ServiceInstance`, `NonTransactionalWriteTest` and `PostgresqlDefinitionTest`. They remove no assertion. Tests that use `ServiceInstance` no longer reach the validation in the database by chance; `DatabaseValidationTest` and the outage tests cover it on purpose.
It also read `HiddenEffectTest#routineCannotWriteOnReadOnlyConnectionOfMysqlInAutoCommitMode`, which now expects the refusal at the commit instead of the call, and checks that the rows are unchanged.

## Two failures of the run at 756a8f33

**`PausedInstanceTest#lateLocalCommitNeverSurvivesAndBlocksNoOtherUndo`** failed in every run on PostgreSQL. [A fix](../bugs/jdbc/metadata-query-opens-transaction.md) calls `setAutoCommit(true)` after the commit, where the harness now pauses too, and the test assumed that only MySQL's branch can have committed at a pause.
It now reads that from the row on every server. A branch that has committed must still succeed and be undone, and any other must fail exactly if its undo came first.

**`TccFaultTest`** failed once. Its killed instance threw from every method of the store, also from `getResourceName`, which a worker calls to log that failure. Awaitility reported the worker's uncaught exception. The name needs no database, so the harness now returns it.

**Second reading.** Both changes are right. `PausedInstanceTest` keeps every assertion, and its expectation differs only at a pause after PostgreSQL's commit. A row that committed without its undo record would still fail the final check of the quantity.
One check of its coverage is weaker on PostgreSQL: the new pause alone can supply the successful branch that `branchResults` requires. The loop still pauses before the commit too, and `idleTimeoutEndsPausedTransactions` requires that pause.
`JdbcTccStore.getResourceName` returns a field, so a killed `TccInstance` still reaches no database.

## A third test that ended a thread, and a missed wait

**`SharedResultTest#futureThatOwnTaskCompletesFollowsTheOutcome`** was the only other source of an uncaught exception in the logs of the full runs. If its task ran between the rollback and the error report, `setResult` threw "The transaction has ended before its begin", because the deferred begin was never sent.
The handler then timed out after 20 s, which also gave the expected status 500. So 5 of 8 recorded cases passed without testing the result.
The test now sends the begin, forces each of the three orders, and asserts that its task has finished. A first attempt forced only the other two orders, and so passed without the begin too.

The search also read the tests' plain threads and the starter tests' calls of `execute`, and found no other source. The logs can miss one, because Awaitility replaces the handler that prints the exception.

**`UnwrappedCopyTest#importThatObstructsAnUndoIsRolledBack`** polled for a wait that lasts 2 s, and failed with a stall of 3.5 s before the poll. An interceptor now rolls the writer back when the import's check first finds it undecided, which is just before that wait instead of during it.
The import fails with the same error after the same 2 s. The test passes with a stall of 3.5 s before the check or before the rollback.
