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

## Removed fixes

These runs preceded the last changes of the repair, so the seeds may differ now.

| Bug | Removed | First failures |
|---|---|---|
| cluster/01 | The term in `ClientCore.claimDatabaseAsync`, the refusal in `DatabaseBinder.checkOwnership`, and the `LocationInquiry` | Seed 23: two transactions write one row. Seeds 14 and 28: a locked row is found unlocked |
| cluster/05 | `LostMoveRepair.repairMoves` returns the first owner, and `ResourceMover` moves a copy without a claim | Seeds 1 and 18: two owners after the command. Seed 12: a valid read has seen a write that rolled back |

## Mistakes of the harness

- A follower applies an entry before it has synced it, and a slow disk outlasts its fault. Backups then lacked outcomes that the oracle required.
- A delayed message of a lost group arrived after the restore. No real connection survives that.
- A backup waited for the state's applied index, which stays 0 after a snapshot of an idle group.

## Not covered

The run has no format switch, no second cluster, no other database, no loss of a single disk, and only one command at a time. Its operator discards orphaned records instead of undoing them.
