# The core at 8c50b7a4

A model ran these tests on five cores, with unchanged nodes and databases as separate processes. It found no lost data and no wrong answer. Causes come from reading the code.

| Find | Promise | Result | Failing runs | Control |
|---|---|---|---|---|
| 02, needless failure | CORE-14 | A deadlock through the SQL of a try gets no victim; both transactions time out | 2 of 2 | Passed once |
| 01, needless failure | None outright | On a SERIALIZABLE PostgreSQL pool, the action store's statements fail 4 to 11 of 1,000 independent transactions | 2 of 2 | Passed once |

## What held

| Load | Setup | Faults | Transactions | Safety violations |
|---|---|---|---|---|
| Recorded history, seed 27001 | 3 nodes, TLS; PostgreSQL, MySQL, MariaDB; `known_bugs=true` | 29, of 22 kinds | 5,554 | 0 |
| Recorded history, seed 27002 | 5 nodes; longer faults; 400 keys; `known_bugs=true` | 17, of 14 kinds | 4,118 | 0 |
| `lib/action_faults.py` | 3 action instances; stores on four databases, also SQLite; late and failing callbacks | 20, of 8 kinds | 1,401 | 0 |
| `lib/backlog_faults.py 4 blocked 1` | Backlog up to `BACKLOG_FULL` with 512 MiB heaps; in-memory participant | 5, with an empty disk and a kill of all | 429,524, all settled | 0 |
| core6's `random_faults.py 27003 3 3 110 small` | In-memory participants; I/O errors and damaged disks | 20 | 50,794 | 0 |

The histories use an earlier tester's recorder and checker, whose self-tests reported all 19 and 18 corruptions. They cover 10,638 replies, 15,050 lock intervals and 2,012 actions.
The action and backlog checkers are new; the former reported its three corrupted records, and the latter has no self-test.
Also held: 60 `OutOfMemoryError`s of an unrelated request in a loaded service; a client without free descriptors during one failover; a cycle of validated reads gets a victim;
an action store with a data source's name is refused; callbacks of 1.5 s on three instances keep a bounded backlog.

**CORE-7 was missed in seed 27001, which exited with 1:** 542 of 11,444 retried begins took over 2 s, at most 3.3 s, all directly after kills of all nodes.
The one inspected interval had 0 to 2% idle CPU. That fits the known issue; no run on idle cores confirmed it. Seed 27002's longest begin took 878 ms. A minority refused within 726 ms.
The random-fault and backlog loads do not judge that bound; their begin gaps, up to 14 s in the latter, include the time without a majority: kills of all nodes, and once (6.6 s) a kill 0.5 s after another node returned with an empty disk.

## Not tested

- Descriptor exhaustion of a node: the environment refused `prlimit` on that process (EPERM), so `lib/descriptor_faults.py` ends with status 2 after its client step.
- Packet loss, forced recovery, membership changes, the expiry of outcomes, and the refusal of a replaced leader's batch. The histories do not cover the Spring, operator or security promises.

## Leads, not run

- Any wait under a suspended transaction (`REQUIRES_NEW`, `NOT_SUPPORTED`) should hide a deadlock as in 02.
- `PhaseTwoWorkers.repeatDueCancels` catches only `RuntimeException`; one `Error` would end that instance's repeated cancels. The heap test did not hit it.
- If `PhaseTwoWorkers.startTask` cannot create a thread, the id stays in `pendingTransactionIds`, and that instance never applies the order.
- With one instance, a callback that never returns is not repeated after its lease.
