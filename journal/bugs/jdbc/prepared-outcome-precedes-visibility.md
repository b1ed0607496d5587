# An outcome query reported a commit that a query missed

**Found by** a model, testing release 0.4.

**Symptom.** `queryOutcome`, a repeated business key and Spring's `afterCommit` callbacks, which poll the outcome, reported a commit before its phase two.

**Cause.** Only `commit()` waited. The home group keeps no resources for a finished transaction.

**Fix.** It is partial. `CommitVisibility` delays both replies in the client, and fails them with `CommitNotVisibleException` after the request timeout. [The decision](../../decisions/jdbc/prepared-lost-updates.md#a-query-after-a-reported-commit) has the options.

| The client | Waits for |
|---|---|
| It has requested the commit | All prepared resources, as `commit()` does. It keeps the signature and the resources of its last 10,000 unconfirmed commits |
| Any other | Its own databases in prepared mode, until they no longer list the transaction. All waits share one query at a time, 10 ms apart, on the connection of phase two |

**Tests.** `ReportedCommitTest`. `PreparedBranchTest#writeIsInvisibleUntilCommitReturns` now learns of the decision through another client.

**Cost.** In a process with a prepared database, each reply of COMMITTED takes a query. The initiator's replies fail, and its polled callbacks wait, while a participant is stopped or its branch is parked.

The first version also failed every reply while a database was unreachable, which a model reported as a regression. Now only a listed transaction fails. If the database hangs, the first replies wait for the request timeout. The test is `failingDatabaseDoesNotFailOutcomeOfUnrelatedCommit`.

**Open.** A client that has not requested the commit does not wait for another service's database, or for an unreachable one, which can still have the branch when it returns. `clientWithoutTheResourceOrTheCommitReportsOnlyVisibleCommit` is expected to fail.
