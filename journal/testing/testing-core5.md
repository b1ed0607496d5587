# The core at 91dfbe14

A model ran these tests. Nodes, databases and services were separate, unchanged processes on six cores; node data was on tmpfs. Causes come from reading the code.

No lost commit, contradicting outcome or overlapping lock was found. All three finds cost availability.

## Finds, worst first

| Find | Promise | Result | Failing runs | Control |
|---|---|---|---|---|
| 03 | CORE-12, BRIEF-11 | A service keeps 3.7 KB and polls once a second for each pending undo. With a 256 MiB heap, 61,000 stall its healthy database and end it | 2 of 2 | Passes |
| 02 | CLIENT-4 | If a name lookup takes over 2 s, as with one dead name server, `connect` never succeeds | 2 of 2 | Passes |
| 01 | CORE-15, CORE-7 | With 704 groups and 512 MiB, or 2048 and the default heap, one killed node makes another run out of memory | 2 of 2, and 1 of 1; 1 of 3 with 640 groups | Passes |

## What held

**Recorded histories**, with TLS, real databases and `known_bugs=true`. `history/` is an earlier tester's recorder with new faults; the checker is unchanged, and reported all 19 corruptions of its self-test.

| Seed | Setup | Faults | Global transactions | Safety violations | Worst retried begin |
|---|---|---|---|---|---|
| 17001 | 3 nodes; PostgreSQL, MySQL, MariaDB; small snapshots | 53, of 27 kinds | 7,829 | 0 | 1,876 ms; a minority refused within 724 ms |
| 17002 | The same databases; `max_backlog_count = 40`; blocked phase two with node faults; clients cut off from a leader | 24 | 6,743, with 1,105 `BACKLOG_FULL` | 0 | 1,333 ms, apart from 72 begins of up to 2.7 s after a kill of all nodes |
| 17004 | 5 nodes, 3 replicas; PostgreSQL, MariaDB; `max_backlog_count = 60`; restarts of only three nodes | 26 | 3,449 | 0 | 1,117 ms |

The late begins of 17002 were on cores that were over 90% busy, which the README lists as a known issue. Fault counts include the parts of combined faults.

**Disk faults.** `lib/random_faults.py 17003 3 3 170 small`: 120,323 transactions on in-memory participants, and 42 faults, among them lost unsynced writes, 5 damaged directories and 4 membership changes. No violation.

**Full backlogs**, by `lib/backlog.py` with in-memory databases. Six healthy resources were probed throughout.

| Heap, groups | Backlog at the refusal | Faults at the limit and in the drain |
|---|---|---|
| Default, 6 | 10,000,288 commits (the count limit, plus those in flight) | A kill; a kill of all nodes |
| Default, 6 | 2,573,187 undos with 10.3 million locks (the memory limit) | 4 kills; an empty disk; 2 kills of all nodes |
| 512 MiB, 6 | 729,000 orders of six databases | 2 empty disks; a pause; a kill of all nodes |
| 512 MiB, 384 | 513,000 undos of three databases | A kill |

Only the failed resources got `BACKLOG_FULL`, and no node exited. While a majority ran, begins took at most 580 ms. Each backlog drained within about 30 s, no record remained, and new branches worked again.
Replies, orders and 1.0 million later queries agreed. The log stayed below 600 MiB. This load's checker had no self-test.

## Not tested

SQLite; real disks and their latency; packet loss; five replicas; 150,000 open transactions at a failover; hot rows; the expiry of outcomes; forced recovery.
The histories cannot show that a replaced leader's batch is refused, only that the stored term never decreases.

## Leads

- Seen once: while 150,000 undos drained on PostgreSQL, at 1,000 per second, the backlog fell by only 4,600 per 20,000 undos. Each undo adds barrier deletions, which get an eighth of a batch
  (`PhaseTwoBacklog.claimWork`). With several branches per transaction, a full backlog should grow during its drain, and prolong `BACKLOG_FULL`.
- Only a waiting acquire expedites an undo (`DeadlockDetector.java:189`). A local transaction that waits for a read's dependency, and a thread that waits for its own rollback, wait for the whole backlog.
- The polls of find 03 count towards `max_pending_requests`, so over 100,000 of them could fail that client's commits during a failover.
- A try-confirm-cancel order settles only if it ends within 750 ms of its batch's start, which includes several queries. With a database round trip of about 150 ms it may never settle.
- Neither nodes nor clients fall back to the last known address, so a link that closes during a DNS outage stays closed.
- A branch refused with `WRONG_DATABASE` votes late, which queues a barrier deletion beyond the backlog limit. One such refusal appeared in run 17001, which restarts its databases but never moves one.
