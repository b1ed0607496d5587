# Operator's tools at 91dfbe14, with TLS and MySQL

A model ran these tests, on six busy cores, so no time bound was judged. Each find failed in 2 of 2 runs, and its control passed once. Causes are from reading the code.

| Find, worst first | Result |
|---|---|
| 03 | After a move under another name, an undo changes another resource's database and is settled |
| 04 | After the upgrade from 0.2, a debit commits on a counter value that is undone |
| 05 | `node remove` succeeds while a concurrent `node rebalance` makes that node a voter |
| 01 | After a restore of a default MySQL dump, every global write fails |
| 02 | `resources list` is empty, with exit code 0, while a majority is down |

## Procedures of operations.md

`procedures/run CHECKOUT NAME`. The load is transfers between MySQL 9.6 (Connector/J) and PostgreSQL, with debits, credits, locking reads and two actions.
The audit compares replies, `queryOutcome`, both ledgers, balances, counters, undo tables and callbacks. About 44,000 transactions were audited.

| Procedure | NAME | Second fault | Result |
|---|---|---|---|
| Create; status; the inspection commands; rolling restart | `nodes` | MySQL crash, killed service | Held |
| One node: empty, restored and damaged disk (three kinds); new address | `nodes` | Another node killed or paused | Held |
| Zones for an existing cluster; `add`, `replace`, `remove`, `rebalance` | `nodes` | Killed commands and nodes, wiped disks, crash of all nodes | Held. Two commands at once: find 05 |
| Full disk | `standby` | Another node down | Exits with the reason; held |
| Conflicts: `retry`, `restore`, `keep` | `databases` | MySQL down, leader killed | Held |
| Deletion of barriers; a consistent set of backups; `retire` and reuse of the name | `databases` | Leader killed | Held |
| Move under another name, with the copy of `quorate_resource` | `databases` | Leader killed | Held. Finds 01 and 03 |
| A copy at another URL; a promoted standby that is behind | `databases`, `standby` | – | Refused |
| Restore of a live MySQL backup, step 4, `rebind` | `databases` | Leader killed | No rolled-back row remains; observation 2 |
| Semi-synchronous MySQL failover through a proxy, and with two hosts in both drivers | `failover proxy`, `hosts`, `sequential` | Node killed; the previous primary returns writable | Held. Connector/J falls back to that primary, and nothing commits until it stops |
| Synchronous PostgreSQL failover with two hosts | `standby` | Node down | Held |
| Move by `mysqldump --routines` and `pg_dump`, with parked writes | `upgrade_locks current move` | – | 448 probes blocked; every undo exact |
| Lost majority of 3 nodes (two runs) and of 5, with an empty log, `replace` and step 4 | `recovery 3`, `recovery 5` | MySQL crash, survivor killed | Serves again; observation 1 |
| Backup and restore of all nodes, under load (three runs) and idle with a revocation | `recovery`, `standby` | MySQL crash | Idle held; observation 1 |
| Recovery from an archive; repeated recovery after a halt | `archive`, `monitoring` | – | Held; observation 4 |

## Upgrades from 0.1 (dbde1d7) and 0.2 (bee8636)

| NAME | Content | Result |
|---|---|---|
| `upgrade COMMIT 3`, and `5` with snapshots | Undecided transactions, lock queues, pending undos, deferred credits, half-finished actions, parked conflicts, a revocation, killed nodes. With 5 also a parked credit and logged choices | 17,442 transactions in four runs; nothing lost |
| `upgrade_locks COMMIT [repair]` | 21 or 22 types as key, unique value, reference and keyless row, on three databases | 384 and 448 probes blocked; every undo exact, also by `recover resolve` |
| `upgrade_actions COMMIT` | Claimed callbacks, running and failed tries, a version column | Held |
| `upgrade_restore COMMIT` | Backups of the nodes and of MySQL from before the upgrade | Held for 0.2. For 0.1 the run ended at observation 5 |
| One-off probes | About 130 statements against a parked write; a node of 0.2 on data of 0.3 | Find 04 and observation 6; the earlier node exits and damages nothing |

## Monitoring

`monitoring`, with Prometheus over TLS. Eight alerts fired when they should: `ConflictParked`, `UndoRecordMissing`, `NodeDown`, `PhaseTwoStalled`, `ReplicaMissing`, `TransactionsTimingOut`, `GroupWithoutLeader` and `GroupHalted`. None fired under healthy load.
Chromium showed the right health, problems, conflicts and events in seven states. It used a local TLS client, not an imported certificate.

## Observations

1. `recovery` exits with 1 for effects that operations.md describes. After a restore under load, `queryOutcome` said `ROLLED_BACK` for 2 to 5 committed transactions per run, whose rows were right.
   In two of three lost majorities, later transactions had changed the rows of one orphan, so `rollback` refused it. In the first run the harness also guessed one expired outcome wrongly.
2. A live backup can hold only the first branches of a committed transaction, and step 4 calls those rows "right". One try that was made after the backup was never cancelled.
3. After `recover resolve` of actions, a callback that keeps failing shows neither in `status` (`healthy`) nor in `recover undo-records`. It runs once it can, in the right order.
4. operations.md does not say how to use an archive. Replacing the node's directory with it worked, after the halt and the repeated recovery.
5. `recover undo-records` fails for a store of actions from 0.1 until `quorate_checkpoint` is created; its message says so.
6. An earlier release's pending write does not lock a partition's own unique value, so a new insert can take it. An insert of 0.2 into a keyless table with a JSON decimal stays parked, as it does on 0.2.
7. `node remove` on a new cluster raised one group's term by 9 and by 15 without a fault, and once took over 5 s for one step. Probably the leader balancer returns the group to that node.

## Not tested, and leads

- Not tested: the alerts `BacklogHigh`, `SlowDisk`, `DiskAlmostFull`, `RefusingWork`, `FrequentElections` and `CertificateExpiring`; Grafana; the console's interaction; network partitions; `--down`; wrong clocks; five replicas; rotation; the Spring starter.
- Find 03 probably applies to PostgreSQL schemas, to `recover resolve`, and to a second schema that is copied with the home schema.
- Two concurrent `node remove` commands probably race as in find 05.
- An instance that was paused during `resources retire` may be refused until its restart, because it does not claim its database again.

A later model refuted the last lead: the leader asks such an instance for a claim (`DatabaseBindingTest.instanceThatMissedTheRetirementIsAskedToClaimItsDatabaseAgain`).
Observation 7 is [fixed](../bugs/consensus/balancer-returns-group-to-removed-leader.md).
