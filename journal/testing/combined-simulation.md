# The simulator's combined run

A model wrote it for issue 47. [The manual](../../docs/internals/simulation.md#the-combined-run) describes the run and its exemptions.

```sh
bin/quorate simulate --combined --seed 100001 --count 20000   # about 1 s of one core for each seed
bin/quorate simulate --combined --seed N --trace | grep Note  # the commands, claims and faults of one
```

## Finds

| Find | Share of the seeds |
|---|---|
| [The repair left the checkpoints behind](../bugs/operations/simulator-01-repair-leaves-checkpoints-behind.md), and [an outdated copy stayed, or the live one was dropped](../bugs/operations/simulator-02-move-leaves-outdated-copy.md) | 16 of the first 100 failed with an unusable resource or leftover state. A few of them needed only the documented rebind |
| [Two owners before the first batch](../bugs/operations/simulator-03-two-owners-before-the-first-batch.md) | 3 of 1,200 |
| The new repair took a changed path to the owner for a concurrent move, and skipped its work | Seed 1645 |
| Outcomes circled between two former owners | Seeds 11166, 11279 and 11433, by their leftover state. Their traces were not read |

With the fixes, seeds 11,001 to 14,000 passed just before e8fc7e19, and seeds 201,001 to 203,000 at b52d08cb. Two further batches reached their time limits on a busy machine, without a failure or a count.

## The failures of 20,000 seeds

At 3e7113e6, all 20,000 default seeds from 49100001 passed. Of the 20,000 combined seeds from 49000001, 19,998 passed, with 544,301 faults. Both failures leave a resource unusable, and neither broke a safety invariant. Both are fixed ([49005338](../bugs/operations/simulator-04-repeated-installation-is-behind-its-database.md), [49018589](../bugs/operations/simulator-05-term-of-a-reused-epoch.md)), and `SimulationTest` runs them.

| Seed | What the trace shows |
|---|---|
| 49005338 | The backup interrupts a move. After the restore and the recovery, the new owner refuses the database as "ahead of the group's log", and `resources move` never finishes. |
| 49018589 | After the repair and a further move, one instance keeps asking a former owner, and finds no leader for that group. |

## Seed 61014781: a permitted loss that the model misses

At 25a6d331, 19,999 of the combined seeds 61000000 to 61019999 passed. Seed 61014781 fails with `NoUndoRecordRemains` for transaction 1843200008006699. A model diagnosed it from the trace. The undo is lost, but the forced recovery permits that, and the defect is in the simulator.

| Time (ms) | Event |
|---|---|
| 14,217 and 17,756 | The transaction, whose home is group 0, commits two branches locally. Group 0 owns their resource |
| 15,822 | Node 2, the later survivor, stops. It has index 329 of group 1 |
| 18,015.1 | Group 0 commits the freeze of a move to group 1 (index 1179) |
| 18,017.4 | Group 1 commits the installation (index 333), which contains the branches |
| 18,017.8 | Group 0 appends indexes 1181 and 1182. By its size and time, the latter is the drop of its copy |
| 18,019.5 | Node 1, the leader of both groups, stops on a full disk |
| 18,525 | Group 1 is recovered from node 2, and loses index 333 |
| 19,433 | Group 0 has a leader again and commits the drop. The transaction rolls back, and no group has its branches |
| 19,743 and 46,899 | `RepeatMove` installs the resource without state, and a rebind makes it usable |

**Cause.** `LostTransactions.mayLackEntry` exempts a branch if a recovered group owned its resource in the lost entries. `LogLoss` samples that ownership from each leader every 5 ms, and assumes that no ownership lies between two samples. Group 1's leader owned the resource for 2.2 ms, between the samples at 18,015 and 18,020 ms, and the group had no leader from then until the recovery.

**The product follows its guarantees.** They exclude the entries that the survivor lacks, and index 333 was the only copy of the branches after the drop. The first guess, a regression from f823a859, 67004f65 or 974fb0b3, was wrong: the source dropped its copy after the acknowledgement before those commits too. The seed passes at e8a7e4c0, but that shows nothing, because its run differs from 639 ms on. To survive this loss, a source would have to keep its copy after the acknowledgement, and that copy is outdated once the target serves.

**Repair.** The home group still answers `ROLLED_BACK` at 49,260 ms, and no group has a participation. `recover undo-records` then lists the records, and `recover resolve ... rollback` undoes them. `LostMoveTest#runbookAppliesAnUndoThatTheTargetOfAMoveHasLost` runs those steps on three nodes, for a branch that the target has granted after the move, and so without a rebind. The rows have no locks, so if traffic has changed one since, `rollback` reports it and changes nothing.

**Fix of the model.** `LogLoss` now also samples a group at each `Observation.EntriesCommitted`, through `History.setListener`. With that change the seed's trace is identical up to the audit at 49,279 ms, and the seed passes all three rounds. Seeds 49005338, 49018589 and 61000000 to 61000024 pass too. `SimulationTest#lossOfAnInstallationJustBeforeItsLeaderStopsIsAttributed` runs the seed.

## Seed 62006604: the same loss during a leadership transfer

With that correction, 19,999 of the combined seeds 62000000 to 62019999 passed. Seed 62006604 failed with `NoUndoRecordRemains` for the transactions 13971598885199643 and 13971598885199644. A model diagnosed it from the trace. The defect is in the simulator again.

| Time (ms) | Event |
|---|---|
| 21,959 | Node 2, the later survivor, stops |
| 22,313 to 22,588 | Both transactions, whose home is group 3, commit branches in database-0. Group 1 owns that resource |
| 22,650.7 | Group 1 commits the freeze of a move to group 0 |
| 22,652.1 | Node 1, the leader of group 0, starts a graceful restart |
| 22,665.7 | In one turn, node 1 commits the installation (index 590), acknowledges it, sends `TimeoutNow` and stops leading. Node 3 gets no vote, so group 0 has no leader until the recovery |
| 22,720 | The command sees that group 1 has dropped its copy |
| 24,393 and 25,191 | Both transactions are reported as rolled back |
| 26,321 | Group 0 is recovered from node 2, and loses index 590, the only copy of the branches |
| 28,686 | `RepeatMove` installs the resource without state |

**Cause.** `EntriesCommitted` is recorded at the end of a turn, when node 1 no longer led. `LogLoss` read only current leaders, so no sample showed group 0 as the owner.

**The product follows its guarantees.** Nodes 1 and 3, a majority, had the installation before its acknowledgement, and the forced recovery discarded both logs. The runbook would have chosen one of those nodes if it had survived.

**Fix of the model.** `LogLoss.sampleFormerLeader` reads the applied state of a sampled leader once more, at the first sample at which it no longer leads. The rule for an exemption is unchanged.
The model now also exempts an unfinished transaction with a branch in a resource whose installation a leader applied in its last turn, if that group is then recovered by force from a state that precedes it. An installation that no leader has applied exempts nothing, since its source still has the copy.

The seed's trace is identical up to the audit at 58,716 ms, and it then passes all three rounds. `SimulationTest#lossOfAnInstallationDuringALeadershipTransferIsAttributed` runs it.

## Removed fixes

Each row ran the combined seeds 1 to 40 at db110322, which has both corrections of the model. With the fixes, all 40 pass.

| Bug | Removed | Failures |
|---|---|---|
| cluster/01 | The term in `ClientCore.claimDatabaseAsync`, the refusal in `DatabaseBinder.checkOwnership`, and the `LocationInquiry` of `DatabaseBinder` | 2 of 40. Seed 28: a lock check passes a row with a pending credit (`LocksExclude`). Seed 23: the owner refuses the database as ahead of its log |
| cluster/05 | `LostMoveRepair.repairMoves` returns the first owner, and `ResourceMover` moves a copy without a claim | 24 of 40, all with `OneMoveRepairsAResource`. Seeds 2 and 36: two owners after the command. In the others, the resource stays unusable |

Before the last changes of the repair, the first failures were seeds 14, 23 and 28 for cluster/01, and seeds 1, 12 and 18 for cluster/05.

## Mistakes of the harness

- A follower applies an entry before it has synced it, and a slow disk outlasts its fault. Backups then lacked outcomes that the oracle required.
- A delayed message of a lost group arrived after the restore. No real connection survives that. The wait of 3 s against it is [too short for seeds 63010086 and 63019067](final-checks-0.5.md#seeds-63010086-and-63019067-messages-that-outlive-a-restore), which still fail.
- A backup waited for the state's applied index, which stays 0 after a snapshot of an idle group.

## Not covered

The run has no format switch, no second cluster, no other database, no loss of a single disk, and only one command at a time. Its operator discards orphaned records instead of undoing them.
