# Fixes 3be3e62, dc29a9f, ec5166c and d24b0d7, tested at 9d14542

A model ran these tests.

Worst first. Each control passed its one run. All runs shared four busy cores. Commits after 9d14542 were not tested.

| Find | Result | Failed | bee8636 |
|---|---|---|---|
| 05 | A restored group refuses the database that witnesses the loss, but undoes the commit in another and answers `ROLLED_BACK` | 2 of 2 | Halts and passes, 2 of 2: **regression** |
| 02 | A recovery that never served supersedes a lone survivor that did; a rollback stays half applied | 2 of 2 | Passes 1 run, by node id |
| 01 | A second stall of one disk stops four groups for 16 s instead of 1.1 s | 2 of 2 | Not run; it has raft/02 |
| 03 | A client adopts a P-521 or `serverAuth`-only certificate | 3 of 3 | Fails |
| 04 | A node adopts a certificate without its advertised host | 2 of 2 | Fails |

## What held

| Script | Extent | Result |
|---|---|---|
| `fault-load-after-recovery`: a recovery, kills as archiving starts, then raft/lib's faults and checker with small snapshots | 2 runs, 42,833 transactions, 33,924 commits, 22 faults | 0 violations. The begin bound was not judged |
| `archive-recovery`: two groups from their archives, with a running client | 1 run | 20 outcomes and a pending undo return |
| `conflicting-recoveries` | 1 run | A paused peer prevents the command; conflicting epochs halt; the documented steps keep the commit |
| raft/07 | 1 run, 100 clients | All nodes keep running |

## Changed tests (read, not run)

None is weaker.

- `MessageCodecTest`, `ScriptedPeerTest`, `SimulatedNode`, `OfflineRecoveryTest`, `HistoryBuilderTest`, `Launcher`: new arguments only.
- `RelayTest`: still an exact list, of the new behaviour.
- `WireFuzzTest`: stricter, since it now fuzzes positions and order reports.
- `DeferredLockTest`: the global case is unchanged. The local case now expects a wait and a constraint violation instead of 40001, with the same check of the rows.
  It is as strict, but ec5166c changes no JDBC code, and neither its message nor a journal entry names this test.

## Leads, from the code only

- Each archive holds one group and a node has one data directory. If the survivor's disk fails after the others have archived, the manual gives no way to recover more groups than nodes.
- The "ahead of the group's log" refusal ends by recommending `rebind`, which would accept the restored log's undos.
- An election whose term reaches a multiple of 256 soon after a recovery moves `recoveryIndex` (`GroupState.computeMinIndex`), which widens the check of checkpoints.
- `DatabaseBinder.bindServer` resets the checkpoint offset but not `lastIssuedCheckpoint`. A second rebind in one term may then issue checkpoints ahead of the log.
- `CommitStallDetector.checkProgress` has no bound: 60 s without a commit give a timeout of 120 s for 10 minutes.
- `ReloadingCredentials.reloadFiles` clears `lastFailure` before the trial handshake, so that warning repeats every 2 s.
- Not tried: wrong clocks, a full disk while archiving, recovery with five nodes, the restart heap of raft/01, the relay change, replacing the authority.
