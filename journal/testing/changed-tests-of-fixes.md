# Tests that the correctness fixes changed

Models that did not write the changes reviewed most of them; `journal/testing/testing-fixes1.md` to `journal/testing/testing-fixes3.md` have their verdicts.

- ("Name branches in orders, and count a commit's records before deleting them") A commit's records are now counted in one batch and deleted in the next, and `is_first_delivery` is gone: coordinator `PhaseTwoTest#batchOfAPausedInstanceGoesToAnother`, `#failingDatabaseIsProbedSlowlyAndThenDrainedWithSlowStart`, `#blockedOrdersGoToAnotherInstance...`, `#onlyAGrantedBranch...` (ids added); `DatabaseBindingTest#copyThatLacksASettledOrderIsRefused`, `#unreportedVerificationIsRepeated...`, `#verificationOfAFailedBatchIsRepeated`; `DecisionTest`, `MembershipTest` (one more batch). JDBC `PhaseTwoTest#everyDeliveryReportsMissingRecords...` (survivors are now undone); `TccParticipantTest.deliverConfirm` names its branches.
- ReservationTest (creditCannotBeSpentBeforeCommit, repeatedConfirmAppliesCreditOnce, writeLockAndReservationWaitForEachOther, lockingReadSeesCreditOfSameBranch..., debitMayAlsoAddToCounters..., saveDoesNotRestoreUndoneCredit, deleteDoesNotFollowReadOfUndoneCredit), NonTransactionalWriteTest#newTriggerDoesNotFireForPendingCredit, UndoRecordCommandsTest, black-box-check/check_history.py and check_corruptions.py | Apply credits at once, under the write lock | They asserted deferral. Two now store a 0.2 record with a deferred credit; the checker treats a credit as a write lock
- `OwnRowTriggerTest.undoRestoresEveryOtherColumn` ("Verify each undo..."): its trigger (depot = OLD.depot + 1) is now refused and asserted so in a new case; the old case uses a deterministic trigger and also compares that column. `VersionColumnTest` declares the triggers of `item` safe, because its counting trigger is now refused.
- "Check PostgreSQL's stored code...": `RoundTripTest` PostgreSQL counts 2/2/3 -> 3/3/5. `ConcurrentCallChangeTest`, `PostgresqlImplicitCallTest`, `NonTransactionalWriteTest` and one case of `PostgresqlDefinitionTest` are back to dbde1d7, except: functionRevertedBeforeCommitIsDetected warms up with its call and pauses after 1 call on PostgreSQL; the autosave case keeps bee8636's message; hidden calls use a STABLE alias of query_to_xml, which is itself refused now; writeToTableNewerThanSnapshotIsCounted still fails at the commit, not at the statement.
- `LeastPrivilegeTest.checkWithColumnPrivilegeLocksTableBeforeWrite` pauses after 2 calls instead of 1, since the stored-code check now comes first (same point).
- ("Keep the values, the order and the leases of actions exact") `TccParticipantTest#swallowedFailureOfTryRollsBackAndIsCancelledRepeatedly` expects 23 cancels instead of 11 (K26), and makes the last 12 due by SQL.
- RoundTripTest (+1 per borrow), PausePoint (does not count the namespace query of a borrow), LockingReadTest#effectOnSessionIsNotRepeated | Keep a session's keys, variables, schema and snapshot across waits | Each borrow reads the namespace; a user variable is now restored for the replay, so the test asserts one increment instead of 40001
- ("Keep writes and orders on the bound database and schema") `RoundTripTest#driverThatCanReconnectBeginsTransactionItself` expects one more round trip: such a connection is identified before each commit. `DatabaseBindingTest#idleDatabaseStoresNoCheckpoints` expects one read-only batch per second instead of none (operator2/02).
- RelayTest.oneMemberRelays... became everyMemberRelays... (expects 2,3,4: the old expectation was the bug raft/06); GroupStateTest unknown version 3 -> 4
- `FailoverPropertiesTest.failoverOfABusyClientNeedsNoHandshake` ("Verify each call with a receipt..."): it committed a 5 s transaction after 20 s on a mock without deadlines; the client now rolls such a commit back, so the transaction's timeout is 25 s. Assertions unchanged.
- Script operator/16 expects the previous database to keep `0;100`. Credits are no longer deferred, so it has `0;130` when it is copied, and keeps that; the rebound one gets `100;130` as expected. A copy with that one value changed holds. `DatabaseMoveTest#undoIsAppliedToTheReboundCopyOfAnotherName` replaces it.
- ("Cover actions and pending orders in the repair commands") `OperatorCommandsTest.insertUndoRecord` also creates `quorate_resource`, since the listing now checks the identity. Coordinator `PhaseTwoTest#conflictKeepsItsLocks...` expects the view's new outcome.
- DeferredLockTest.insertLeavesItsLocksToTheCommit: the LOCAL scope now expects a wait and the constraint violation (deferral deleted)
- `LocalTransactionTest.callbacksOfLocalRollbackRunAtOnce...` ("Hold an initiator's response...") asserted the bug spring/17; it is now `...FollowTheDecision...`, and asserts no call before and exactly one after the decision. `EarlyResponseTest.grpcInitiatorReports...` gained a parameter.
- script mysql/18, case new-unique-index ("Make DDL and migrations wait..."): CREATE UNIQUE INDEX now waits for the undo and then rightly fails on the duplicate that b inserted meanwhile; the case needs `may-fail c` and rows [1,2] after that failure. Covered by `MigrationTest`; its other cases pass.
- `TccParticipantTest.ordersThatWaitForWorkers...` ("Unbind the transactions...") leaked thread bindings, which the bug protocol/04 used to clear; it now begins them in a scope. Assertions unchanged.
- BufferedResultSetTest (timestamp test and non-integer conversions removed) | Match the drivers in parameters, getters, scripts and failed batches | the driver now converts; DriverBehaviorPropertyTest.gettersOfReturnedRowsGiveTheSameValues compares these getters with the real drivers
- ReadKeyTest#debitMatchesOnlyDebitKeysOfItsRow (a read of the counter now matches the debit); FrameworkCheckoutTest and black-box-check/SqliteDatabase (list their table as unversioned); sql-cases version-reused-after-undo (now refused) | Validate reads of debits, ... | K17 and K5
- black-box-check/check_corruptions.py `delay_begin` ("Delay a begin that the checker judges") corrupted a transaction that check_begin_time may excuse, and failed once so; it now picks the last judged one. Verified on the failing record.
- (recovery) WireFuzzTest, "Simulate sequences of recoveries, and fuzz positions": the new survivesArbitraryTermsAndIndexes fuzzes positions; the other cases also zero the new term_id and signature fields; survivesDamagedRequestBatches now keeps order reports (stricter).
- (recovery) MessageCodecTest, ScriptedPeerTest, OfflineRecoveryTest, raft SimulatedNode, "Keep forced recoveries from discarding intact logs": only new constructor and method arguments.
- DatabaseIdentityTest (3 tests), DatabaseMoveTest (2), "Halt a restored group by a signed position that a database stores": their reads of quorate_checkpoint exclude the new position row, so they still observe the checkpoint alone. Assertions unchanged.

## After ea2fa63c

The verdicts of the models that checked these are in `journal/testing/testing-fixes4.md` to `journal/testing/testing-fixes10.md`.

- TransactionAuthorityTest#headerOfOneTransaction... ("Let the nodes sign transactions"): the denial moved from openBranch to its acquire, as the client has no key; #onlyTheInitiatorCommits now sends the valid signature (stricter).
- NodeConfigFileTest#fileWithoutAHeaderKey... (same commit): replaced; header_key is ignored. RevocationTest checks the refusal's cluster id instead of its header key.
- Coordinator TestClient/TimedCluster sign their requests; IdleTimeoutTest, PoolQueueTest, the simulator, the bench's BranchCall and black-box-check/Initiator pass the signature with the id (same commit; no limit, seed or workload changed).
- Scripts that run clients of 0.1/0.2 against nodes of 0.3 (same commit) are inapplicable from that step on: nodes refuse those clients.
- BatchingTest#voteAndOutcomeShareTheNextEntry | Commit only what a majority saved in time, and check a batch's leader | expects exactly 2 home entries instead of 1: a commit now takes a second entry (K60). ScriptedReplies answers leader checks; RandomLog also draws the new command.
- CompletionMeterTest#slowLogIsNoCongestionUpToABound | same commit | the modelled transaction has 6 log writes instead of 5 (duration 12 x latency, exact bound 295 instead of 305); AdmissionTest#slowDisksCauseNoRefusal, unchanged, required the meter to count the new entry.
- ContentionTest#hotRowCommitsAtItsCapacityAndRefusesTheRestEarly | Log every member before it is accepted | A LIMIT IS LOWERED in one case: > 150/s became the capacity of five rounds, 206/s at 0.5 ms and 145/s at 0.9 ms. With K60 and K30 (both allowed to cost a round) the 0.9 ms case reaches 148.5. Reverting only the K30 commit restores 150.
- UnloggedMemberTest | Log every member before it is accepted | removed 2 tests of the deleted optimization (grantAndVoteAppendNothing..., grantDoesNotWaitForALoggedEnlistment...); oldTransactionCommitsAfterAFailoverWithoutAScan became MembershipTest#unreachableGroupDoesNotPreventACommitAfterAFailover; scan tests use a format-2 begin; the replaced leader in the two former M3 tests has no quorum, as in reality. MembershipTest no longer ages transactions.
- DeferredLockTest (4 tests) and ReadValidationRun | Confirm a write's locks before it returns its count | They asserted the deleted deferral; now assert the exact count. The oracle's exemption is removed.
- LockingReadTest.effectOnSessionIsNotRepeated, SessionKnownIssueTest (session lock) | Close gaps in capture, replay and the starter | A lone acquire is now skipped in a replay; the test asserts that it is held once, and keeps the refusal for a query with a second call. Three CaptureKnownIssueTest cases moved to MysqlCaptureTest (information_schema case limited to its own schema).
- MemoryBudgetTest#beginsAreRefusedBeforeLocksAndDecisionsFreeTheBudget, #backlogGetsNoneOfTheReserveForOpenTransactions | Recognize repeated requests, probe all holders and bound each resource | they filled the budget through ONE resource, which K29 forbids; they now fill it through 60 small ones, with the same assertions (the final size allows for the 60 empty resources). The coordinator's KnownIssueTest is deleted: its cases are ordinary tests in RepeatedRequestTest, DeadlockProbeTest, MemoryBudgetTest.
- DecisionTest#outcomeExpiresAfterItsRetentionAndIsNeverGuessed | Keep an outcome until its initiator has learned it | its client now acknowledges the outcome, as the real one does; assertions unchanged.
- CallFaultTest, FaultProxy ("Roll back calls that are repeated, redirected or cut off"): the matrix now includes REDIRECT_TO_PAGE and two new faults; the proxy forwards all Quorate-* request headers. Stricter.
- BarrierExpiryTest deleted, replaced by BarrierRetentionTest; DatabaseBindingTest#backlogIsNotRecent... replaced by #instanceOfThePreviousRelease... ("Never delete a barrier by its age"): the expiry and its deadline no longer exist.
- RoundTripTest expects +1 per write commit; DatabaseMoveTest#backupThatIsRestoredInPlace... (expected failure) became InPlaceRestoreTest; ReplicationTest only passes a new argument ("Refuse writes to a restored backup at once...").
- MigrationKnownIssueTest moved to MigrationOverlapTest#readerCanWriteWhileDdlWaitsForIt ("Keep branches from committing during any guarded migration statement").
- TccParticipantTest#swallowedFailureOfTry... expects the record to stay after 32 cancels instead of ending at 23; tcc/KnownIssueTest#tryThatThrew... removed ("Cancel a try that threw without an end").
- script operator3/06, case keyless_changed, expects an overwrite; `restore` now refuses instead (RepairTest).
- script core3/05, case increment-of-other-column | Validate the earlier reads of a connection or request at its next write | Inapplicable: the increment itself now gets 40001 on the same connection (it lacks .try). EarlierReadTest.incrementKeepsTheEarlierRead... has the case on a second connection.
- `FailoverPropertiesTest.restartOfAllNodesCostsAtMostTwoHandshakes` and `silentNodeDoesNotHideARestartedMajority`, "Probe all replicas again after an outage": removed with their mechanism; replaced by `restartOfAllNodesOpensNoTunnel` and an expected failure. No older test changed.
- UndoEncodingTest.columnTypesHaveAKindThatThePreviousReleaseReads, "Drop the undo encoding for instances of 0.2": deleted with the encoding (exact revert of 6b6bd49b's code). CallFaultTest.repeatedRelayWithoutReceiptWhoseCallsDifferRollsBack, "Detect a repeated call whose own calls differ": no longer an expected failure, and also asserts the cause and the debits.
- tcc/KnownIssueTest#expiredLeaseEndsInAnInstanceThatRunsForLessThanALease | "Add up the lease measurements of all instances" | (residual) It required that lease_expiry_ms = 1 is expired, and leaseDoesNotDependOnTheClockOfItsHolder requires the opposite. Replaced by TccParticipantTest#leaseExpiresAmongInstancesThatEachReadItForLessThanALease.
- RollingMigrationTest | "Let Spring Boot 3 derive a migration's data source" | (residual) It asserted the bug's startup error on Boot 3; now it asserts the guard's error on both. migrationUserNeedsNoUrl is an ordinary test.
- spring KnownIssueTest#uploadOutsideATransactionIsStreamed | "Stream uploads outside a transaction" | (residual) Now an ordinary assertion in UploadStreamingTest.
- `ExpiredIdTest` logs a wall time in each term; an id in a gap between expired terms of an earlier release is now `EXPIRED`. `DatabaseMoveTest#ordersThatPrecedeARebindReachOnlyTheCopy` completes the replacement of operator/16.

Nobody else has checked these:

SuspensionTest.handlerMaySaveAnEntityAfterAnotherCommit | Fix regressions of the starter's latest changes | fixes6/06 is open again: its 200 assertions are now @ExpectedToFail; its 500 assertions moved to unsavedEntityFailsTheRequest
- `undoKeepsCommittedKeylessRowThatDiffersInAddedColumn` (now in AddedColumnTest) and script fixes9/02, "Fix markers, earlier reads, keyless undos and guards": they required an exact undo. The test now requires a parked undo that keeps both rows (exact on SQLite), and its DDL and second insert bypass the wrapper; the script still fails. Six other expected failures of FollowUpKnownIssueTest became ordinary tests in other classes.

## After 91dfbe14

A model that wrote none of these changes read their history.

| Test | Verdict |
|---|---|
| `ReplicaRequests` (3f8a75b4) | **As strict** in its assertions. It decodes the discarded result as `Object`, because `ForgetNode` returns a boolean. A refusal still throws. The helper no longer checks the result's type as a side effect; `MembershipAdmin` does in the same tests |
| `RenamedSchemaTest` (046c081d, 24e51995) | **Stricter.** One expected message follows the product's new wording and is as specific, and one case is new |
| `SkippedDefinitionTest` (ac5cb4c0, 36b8dcb1, 102d2780) | **As strict** for wrong definitions, since 102d2780: neither a locked table nor its parent may load. Two requirements went with the design. An unrelated table may now load, which a new case requires. And the test sets `lock_wait_timeout`, so it no longer shows that the load has a timeout of its own |
| `ReadAfterRollbackTest` (134b9497, 1f3415dd) | **As strict** as at 91dfbe14, whose cases are unchanged. The added case is **weaker** than its first version: 30 polled ids instead of 17, and no merged undo, since merging now begins at 10,000. `PendingUndosTest` checked only the counts, so the reviewer added `#mergedUndoAffectsTheReadsOfAllItsRows`. No test runs a real query against a merged undo |
| `MigrationTest#undoKeepsCommittedKeylessRowThatDiffersInAddedColumn` (40f5a5ff) | **As strict** as its original of 2f0f54ab: the same statements, engines and final assertion. But it is expected to fail, and without the annotation it fails at the DDL's wait on MariaDB and MySQL, so it never reaches the undo and guards nothing there. The test of that name in `AddedColumnTest` is unchanged, and still requires that the committed row stays |
