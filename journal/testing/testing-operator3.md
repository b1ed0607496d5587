# Operator's tools at ea2fa63c, all with TLS

A model ran these tests. Its scripts are not in this repository.

Each find failed in 2 of 2 runs, and its control passed once. Causes are from reading the code. Worst first: 03, 02, 01, 07, 08, 05, 09, 06, 04.
The scripts use `lib/`, `../operator/lib` and `../operator2/lib`. Finds 03 and 09 need release 0.2 in `$QUORATE_PREVIOUS_CHECKOUT`.
The machine's load average reached 85, so no time bound was judged.

## Procedures

`procedures/run NAME`, one completed run each. The load is transfers between PostgreSQL and MariaDB with two actions. The audit compares replies, `queryOutcome`,
both ledgers, balances and the order of callbacks. Of 22,367 audited transactions, none was partly applied.

| NAME | Procedure | Second fault | Transactions | Result |
|---|---|---|---|---|
| `membership` | `node add`; `replace` of a live node, and of a dead one at its address; `remove`; a new address for all three nodes; a removed node as a seed | Killed commands, killed nodes, wiped disks | 3,460 | Held. Find 02 has its own script |
| `single_node` | Zones for an existing cluster; `rebalance`; one node from an old backup; a new machine with the same id | Kills; the previous machine returns | 1,851 | Held; observation 3 |
| `backup` | Backup and restore of four nodes with step 4, twice | A database crash, a killed service, a killed node | 1,668 | Rows right; observation 1 |
| `recovery 0`, `recovery two` | Loss of 3 and of 2 of five nodes, a group from an empty log, `replace`, `rebalance`, step 4, and then an instance of 0.2 | Killed survivors and commands | 782; 865 | Held. Step 4 found no orphan |
| `returning_majority` | `--down` for a paused majority, twice; the load was stopped before each | The survivor is killed, and the majority returns | 215 | Held |
| `database_restore` | Three physical restores of PostgreSQL, step 4, `rebind`, `keep` | Killed services and nodes | 327 | Held. The script recomputes that database's balances after each restore, and omits transactions that the backup lacks |
| `database_move` | Synchronous failover; dump to another server; MariaDB under another name, with the `quorate_resource` copy and `retry`; a repeated `rebind` | Killed nodes and service | 485 | Held |
| `security` | Five steps of a new authority; a new header key; revocation of operators, a service and a node; renewals | Kills between key and certificate; a stopped, a wiped and a paused node | 3,206 | Held, except the paused node (07) |
| `upgrade 0.1 0.3` | Undecided transactions, contended rows, pending undos, deferred credits, half-confirmed and half-cancelled actions, 4 parked conflicts; then `retry`, `restore` and `keep` | Kills during the upgrade and after each choice | 3,549 | Rows and callbacks right; observation 2 |
| `upgrade 0.1 0.2 0.3 five` | The same, on five nodes | The same | 2,517 | The same |
| `upgrade 0.2 0.3 recovered` | The same, after a forced recovery by 0.2, with the documented `rebind` | The same | 3,442 | Held |

`undo-matrix/run` undoes up to 12 table shapes on three databases:

| Writer, applier | Result |
|---|---|
| 0.1, 0.3 and 0.2, 0.3 | 27 of 27 and 35 of 35 exact |
| 0.3, 0.2 | 23 of 32; find 03 |
| 0.3, `recover resolve` | 29 of 32; find 04 |
| 0.3, `restore` after an outside write | 32 of 35; finds 05 and 06 |

`restore-in-place/run` (operator2/02 with eight instances) passed once: no write committed 4 s after the restore.

## Observations

1. After the two restores of all nodes, `queryOutcome` answered `ROLLED_BACK` for 4 committed transactions that were undecided in the backup.
   operations.md voids the promises for them, but the README's known issues do not list this. `procedures/run backup` exits with 1 for it.
2. Actions that 0.1 had half confirmed or half cancelled are parked with "it has lost data". The journal knows that; the upgrade steps mention only an undo "at that moment".
3. If a machine that was "gone for good" returns beside its successor, both use the id. That node's replicas kept changing to `RECOVERING` for the 50 s observed,
   and `status` said `unavailable` while transactions committed. It ended when the previous machine stopped. One run.
4. In the upgrade of a cluster that 0.2 had recovered, no transaction commits until the resources are rebound.

## Leads, not tried

- `recover show` says "No row has changed since" if the row of a debit was deleted (`describeConflicts` skips missing counters).
- `transactions resolve` repeats its request after a leader change, and can then report "not parked" for a choice that it logged.
- `resources retire` counts only connected clients, so it can pass just after an election while the service runs.
- A restart of a majority makes group time jump by 2^32 ms, which ends `QuorateUndoRecordMissing` early (operator2/06).
- `node configure` copies no `[coordinator]` setting, so a new leader may drop outcomes earlier than the others.
- Not covered: MySQL, real network partitions, wrong clocks, a full disk while archiving, alerts and the console, and a real run against stress/08 (read only).
  Of fixes1 and fixes3, only the rename, the deferred credits and the recoveries were exercised.
