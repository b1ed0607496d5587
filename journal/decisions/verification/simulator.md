# The whole-system simulator

Status: current.

## Problem

`protocol_model.py` covers one branch and assumes Raft. The tests of each module mock its neighbours. Nothing covered the
real client, node, coordinator, Raft and log together, and real processes reach too few interleavings.

## Decisions

- **Observe from outside.** The invariants see replies, orders, local transactions and Raft messages, so the production
  code has no hook for them. Only the last checks read replica state.
- **Locks are checked at writes, not at grants.** A grant can reach a paused instance after the lock has moved on, which
  is safe because of the barrier. A conflicting write counts as evidence that the earlier transaction committed, and all
  evidence about a transaction must agree.
- **A random subset of fault kinds per seed**, and random small limits, so that rare paths run often.
- **Short runs.** A seed has about 34,000 events, 12 faults and 125 transactions, and takes about 55 ms of one core once
  compiled. A fifth of the transactions commit; the rest meet scripted failures, timeouts or contention.
- **Callbacks run as tasks of their own.** A `CompletableFuture` would swallow a violation thrown inside it.

Seeds 1 to 100,000 passed on commit f92b210: 3.4 billion events, 1.2 million faults and 12.5 million transactions, in 17
minutes on 8 shared cores.

## Bugs found

| Where | Bug | Share of seeds |
|---|---|---|
| Raft group time (R12) | A restarted replica took a delayed message's time as current, so a whole outage vanished from group time and a transaction committed 500 ms past its timeout | 1 in 1,000 |
| Client discovery | An attempt at a seed that had lost power never timed out | 1 in 250 |
| The simulator | Two overlapping replica moves undid each other forever, which looked like a Raft livelock | 1 in 2,000 |
| The simulator | An `Error` ended the worker threads, and the command reported that all seeds had passed | by accident |
| The simulator | A bit flip on an empty disk threw an exception | 1 in 100,000 |

## Breaking each rule

Each row is one temporary edit. "Seeds" is how many of the 500 in `SimulationTest` failed, with the most frequent
invariant. Most counts are from the first version of the simulator and shift with every change. A module's own tests were
run where the seeds caught little or nothing, or where the simulator has only a model.

| Rule | Edit | Seeds | Other failing test |
|---|---|---|---|
| R1 | Count an acknowledgement of an earlier term | 1, an exception | `MembershipTest.acceptanceThatWasSentToAnEarlierLeaderDoesNotCount` |
| R1 | Grant before the home group accepts | 481, `OutcomesAgree` | |
| R2 | Commit without votes | 500, `CommitIsComplete` | |
| R2 | Ignore a FAILED vote | 248, `CommitIsComplete` | |
| R2 | The client commits a rollback-only context | 15, `CommitIsComplete` | `TransactionTest.commitOfRollbackOnlyContextRequestsRollback` |
| R2 | A failed branch does not tell the home group | 0 | `BranchTest.refusedAcquireRollsBackBeforeItFails` |
| R3 | Order no barrier | 273, `OutcomesAgree` | |
| R3 | Never delete a barrier | 447, `BarriersOfEndedBranchesAreDeleted` | |
| R3 | Vote FAILED for an unknown local commit | 222, `OutcomesAgree` | |
| R3 | JDBC writes no barrier | | `PhaseTwoTest.barrierFailsLateCommitAndLastsUntilBranchHasEnded` |
| R4 | Release locks before the undo | 393, `CommitIsComplete` | |
| R4 | Release locks before the credit | 126, `LocksExclude` | |
| R4 | Keep a resolved transaction's waiters | 460, an exception | |
| R5 | Undo a non-member | 180, `OutcomesAgree` | |
| R5 | Answer a member's sync with NOT_MEMBER | 28, `NoUndoRecordRemains` | none in the coordinator |
| R5 | Do not repeat the outcome for a late sync | 0 | `MembershipTest.lateBranchIsFreedWhileAnotherGroupDelaysTheOutcome` |
| R6 | Never sync again | 45, `NoLockRemains` | |
| R7 | Undo branches in write order | | `PhaseTwoTest.branchesAreUndoneInReverseOrderOfTheirWrites` |
| R7 | Write barriers after the undo | | `PhaseTwoTest.unvotedBranchThatCommittedIsUndoneAndSurvivesEndReport` |
| R8 | Send orders without a quorum round | 0 | `PhaseTwoTest.newLeaderRaisesTheTermThroughTheFirstPollAfterAQuorumRound` |
| R8 | Orders carry a constant term | 0, then 500 with a new check in `ReplacedLeaderConfirmsNothing` | the same |
| R8 | JDBC accepts a lower term | | `PhaseTwoTest.lowerTermIsFencedAndChangesNothing` |
| R8 | JDBC reads the term without a shared lock | | `PausedInstanceTest.newTermOvertakesPausedBatchAndFencesIt` |
| R9 | The client reports its timeout as a rollback | 34, `OutcomesAgree` | |
| R9 | Answer a query without a quorum round | 2, `ReplacedLeaderConfirmsNothing` | `DecisionTest.outcomeIsNotReportedWithoutAQuorum` |
| R9 | Report EXPIRED as rolled back | 1, `OutcomesAgree` | `DecisionTest.outcomeExpiresAfterItsRetentionAndIsNeverGuessed` |
| R10 | Claim records without a locking read | | `PausedInstanceTest.pausedUndoIsNotAppliedTwice` |
| R10 | Phase two at REPEATABLE READ | | None of the phase-two suites failed; `PausedInstanceTest.pausedUndoBlocksNoLaterBranch` was added and does |
| R11 | A lock timeout of 120 s in phase two | | `PausedInstanceTest.lateLocalCommitNeverSurvivesAndBlocksNoOtherUndo` |
| R11 | An idle-transaction timeout of an hour | | `PausedInstanceTest.idleTimeoutEndsPausedTransactions` |
| R12 | A decision ignores the deadline | 0 | `DecisionTest.commitStampedAtTheDeadlineRollsBackBeforeAnyTimerRuns` |
| R12 | No jump after all replicas restart | 41, `CommitPrecedesDeadline` | |
| R12 | Take the latest clock reading, not the maximum | 73, `CommitPrecedesDeadline` | |
| Commit quorum | Commit on the leader's own write | 90, `RaftLogsAgree` | |
| Fsync | No fsync of the log | 208, `EveryGroupRecovers` | |
| Recovery | A replica that lost state keeps the founding incarnation | 32, `EveryGroupRecovers` | `RecoveryTest.replicaThatLostCommittedEntriesFormsNoMajority` |
| Recovery | Ignore that storage reports an old or damaged disk | 3, `RaftLogsAgree` | the same |

Random faults rarely hit a window of one round, so the seeds miss or barely catch R1's stale term, R8's quorum round and
R12's last millisecond. The scripted tests are what guards those.
