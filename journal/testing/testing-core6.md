# The core at c552c87f

A model ran these tests. Nodes and databases were separate, unchanged processes on six cores; the services of one find share a JVM. Causes come from reading the code, except the stack of 01.

## Finds, worst first

| Find | Promise | Result | Failing runs | Control |
|---|---|---|---|---|
| 01 | CLIENT-2, SPRING-7 | On a worker of the common pool, a blocking client call runs other queued tasks inside the caller's transaction. Rollbacks deleted 74 to 89 of 200 confirmed independent inserts. With 6,000 queued transactions, stacks overflow and the client stops answering | 2 of 2 each | Both pass |
| 02 | CORE-1, R13 | A repeated callee with a receipt, whose own calls use `getHeaderValue()` and differ, commits a debit twice | 2 of 2 | Passes |
| 04 | BRIEF-8, BRIEF-11 | After a provider's outage of 40 s, confirms of 2 s drain at about 4 per second beside idle workers, and no row is deleted for at least 200 s | 3 of 3 | Passes |
| 03 | JDBC-7 | One cancelled request at a busy pool fails 19 of 20 unrelated transactions with 08001 | 2 of 2 | Passes |

## What held

| Load | Setup | Faults | Transactions | Safety violations |
|---|---|---|---|---|
| Recorded history, seed 26001 | 3 nodes, TLS; PostgreSQL, MySQL, MariaDB; small snapshots; `known_bugs=true` | 47, of 27 kinds | 6,820 | 0 |
| Recorded history, seed 26004 | 5 nodes; PostgreSQL, MariaDB; 400 keys; `known_bugs=true` | 37, of 18 kinds | 10,353 | 0 |
| `lib/raft/random_faults.py 26002 5 5 170 small` | Five replicas; in-memory participants | 26, with damaged disks and a membership change | 76,002 | 0 |
| `lib/raft/lock_faults.py 26003 3 3 130 small` with eight kinds of fault | Write locks, reservations, upgrades, concurrent branches | 31 | 16,926 | 0 |
| `lib/InterruptLoad.java` | Platform and virtual threads; three databases; actions | 8,720 interrupts | 13,291 | 0 |

The histories use an earlier tester's recorder and checker, which reported all 19 corruptions of its self-test. They cover 18,774 replies, 30,556 lock intervals and 3,548 actions.
Their fault counts include the parts of combined faults. The other checkers have no self-test. In the lock load, 3,940 requests were deadlock victims, none timed out, and ordered keys had no victim.
Seed 26001 had 423 retried begins of over 2 s, at most 2.9 s, all after kills of all nodes on saturated cores, which is a known issue. Its other begins took at most 1,763 ms, and a minority refused within 721 ms.

## Not tested

A full backlog and the expiry of outcomes were only read. Also SQLite, packet loss, forced recovery, and the refusal of a replaced leader's batch. The storage code was not read.

## Leads, not run

- The application's own `join()`, or a nested parallel stream, inside a transaction on a pool worker should leak the context as in 01. So should Spring's thread-bound connection.
- The loss of any one connection beside a busy pool should act like 03.
- One action whose callbacks fail slowly can occupy all workers and the 4,096 queue slots, and so delay the other actions.
- `BranchFinisher.runCallback` catches only `Exception`, so a callback that throws an `Error` keeps its lease for 30 s.
- `JdbcTccStore.runInAutocommit` on a transaction-aware proxy of a pool would commit the caller's local transaction.
