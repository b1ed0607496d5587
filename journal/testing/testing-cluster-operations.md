# Testing repair, new groups, moves and the format switch

A tester who did not write these operations recorded a history through each with the [black-box check](../../verification/black-box-check/README.md), while a second fault hit it.
The nodes were processes with TLS on ten shared, saturated cores, so the runs say nothing about speed. Each is a single run.

## Histories

The recorder also kills an instance every 7 s, and delays the batches of another by 4 s. No check reported a violation, and the checks found every corruption that `check_corruptions.py` put into the first history.
No run had a minority, so `check_minority` had no cases.

| Operation | Second fault | Transactions | Longest begin of a client |
|---|---|---|---|
| 53 moves, 6 of a try-confirm-cancel resource | The leader of the source or the target is killed, paused or wiped within 40 ms of a move's start, 5 times | 4,278 | 951 ms |
| 80 moves with JPA on PostgreSQL and MySQL | The same, 7 times, and a crash of each database | 2,672 | 352 ms |
| 77 moves while 3 groups become 11 | A node is killed or wiped 3 times, each time after `groups add` had ended | 5,286 | 524 ms |
| 55 moves, before and after forced recoveries of two groups from their longest logs | All nodes are killed twice | 3,523 | 313 ms, outside the outages |
| The format switch, `groups add`, 6 concurrent moves and `node rebalance` | The switch is killed and a node wiped; the founder is wiped; the rebalance is killed, and then the source's leader | 14,999 | 243 ms |
| Repair on five nodes, with a delay of 5 s | A node returns as its repair starts. Another loses its disk, and the target of its repair is killed | 4,626 | 206 ms, outside the 30 s with two nodes down |

Nearly every moved resource had pending phase-two commands, and most had locks or reservations. In the repair, the move to the killed target was abandoned while that was a learner, and every group had a leader with two nodes down.

## Finds

| Find | State |
|---|---|
| After a disk loss while a new group had two voters, every later `groups add` timed out, and `recover groups` refused the group. The cluster could never grow again | Fixed; `ElasticGroupsTest#groupIsFoundedAgainAfterOneOfItsFirstTwoVotersHasLostItsDisk`. The simulator still injects no data loss during an addition |
| Consecutive moves starve a client, which the slower moves of the failover trial had hidden | Fixed; `ResourceMoveTest#groupServesItsClientsBetweenTwoMoves`, and the trial with its original timing |
| A resource that has been through forced recoveries of two groups cannot move | Intended, and now documented |
| No test moved a parked undo | It keeps its lock and can be resolved; `ResourceMoveTest#parkedUndoKeepsItsLockUntilItIsResolvedAtTheNewOwner` |

[The decision](../decisions/coordinator/elastic-groups.md) describes both fixes.

## The failover trial's timing

Spacing the trial's moves by 500 ms weakened the test, and is reverted. Seed 1852 no longer failed on the later code, but 3 of 143 trials did. With the fix, none of 513 fails.
The fix also lowers the rate of moves in the runs that check safety, so two of the deliberate faults were repeated: a frozen source that applies outcomes fails 9 of 10 seeds, and a term without the epoch 4 of 10. Before, they failed 10 and 5.
`ResourceMoveTest#acceptanceDoesNotOutliveAMoveAndBack` now waits 500 ms of simulated time before the second move, and has the same assertion.

## Six failures under forced moves

These were traced from that run's stack traces and the tests' code, without repeating it.

| Test | Cause |
|---|---|
| `PreparedPhaseTwoTest#termCannotRiseWhileCommandRuns` | A move raised the fencing term to 2^48 + 2, and the test expects a constant term |
| `PreparedPhaseTwoTest#barrierRefusesPrepareAfterRollback` | It waited for an idle resource, and its helper takes one that no group lists, as during a move, for idle. The prepare could then precede the rollback, which ended it later. The test now waits for the barrier's row |
| `UndoneReadTest#mergedReadsAreStillValidated` | The move made the read stale, so the reader got the expected serialization failure before the test saw it wait |
| `UndoneReadTest#scanWaitsOnlyForWritersThatPrecedeIt` | The repeated read waited for the later writer, which the test decides only afterwards, and failed after 10 s |
| `UndoneReadTest#rowsOfOpenResultThatFollowReplayAreValidatedAgain` | Its duration fits the same 10 s. The reader then never reached its rollback of the later writer, whose lock remained |
| `ReservationTest#failedDebitFollowsOutcomeOfDeferredCredit` | Two moves used both waits of a debit for a deferred credit of release 0.2. The debit is refused, and nothing is written. This remains |

## Not tested

Partitions and zones during these operations, histories with prepared branches or the outbox, and a forced recovery that loses a move on real nodes.
