# Combining the debits of one row

Status: current.

**Problem.** A reservation removes the wait for the global lock, but each debit still holds the database's row lock through its own fsync. That allows about 1,500 per second
without Quorate, and the flash sale offers 5,000. A debit by `sku` also read the row under that lock, and the reference checkout sold at 0.33 times the bare rate.

The difficulty is that an application sees the update count before it commits.

| Option | Judgement |
|---|---|
| One statement instead of a locking read and an update | Kept on PostgreSQL and SQLite, with `RETURNING`. It cannot pass the bare rate. Not measured by itself |
| Commit the debit at once, in a shared transaction, and leave a local rollback to the undo | Not built. Code that relies on the row lock, such as a debit followed by a read of `sold` as a serial number, would get duplicates |
| One shared transaction returns real counts and waits for every member's commit | Not built. The lock is held until the slowest thread returns, and one member that does anything else replays all |
| One `UPDATE` with the sum of the amounts | Not built. Each guard would have to be evaluated outside the database |
| Postpone the debit to the commit, and apply it in another branch's transaction | Chosen |

## Design

A first write that debits a row which another thread is debiting reads the row without a lock and takes its reservation. If the row could serve 1,000 such debits, the statement returns 1.
That is a prediction, with the contract of a replay: if the real count differs, the transaction fails with 40001. Any later statement runs the debit first, so it has the row lock as before.

At the commit, the first such branch leads a group and runs its own debit as usual. The group is whoever arrives until the leader has the row lock, so there is no timer, and groups grow with the wait.
The leader then inserts their undo records and runs their statements, each with its own guard. Followers need no checks of their own: they have the leader's plan, and must hold all its locks and marks.
A follower with a barrier or a failed guard, and every follower of a leader that replays or fails, runs its debit by itself. An unknown commit rolls all of them back.

## What was wrong

- I built it for PostgreSQL alone, and only then read that the benchmark's stock table is in MySQL. There a follower costs two round trips, where PostgreSQL needs two per group.
- A follower that had read before its debit keeps its connection. Five of them could hold a pool of six while their leader waited for one. Such a debit now follows only a leader that has a connection.
- The concurrent test found an older fault. A debit matched no row, an undo replenished it, and the query that tells a failed guard from the lower bound then reported 23514.
- A debit's marks used the index values of one image, although other debits change `quantity` and `updated_at`. Those columns now count as unknown.

## Measurements

`bin/quorate bench workloads/hot_row.toml --participants postgresql --reservable`: 4,969 debits per second at one row, in autocommit mode, of which 3% roll back. Four instances and PostgreSQL
share an 8-core machine; three coordinators have 2 cores each, and the load 4. Fsync is on, and the round trip between these virtual machines was not measured. Runs alternated, and none had a safety violation.
The older build also lacks some changes to the coordinator and to definition checks.

| | Commits per second | p50 (ms) | p99 (ms) |
|---|---|---|---|
| One commit per debit (f42e4c7) | 374, 322, 374 | 345, 396, 350 | 705, 686, 645 |
| Combined (9383f20) | 4,819 in each run: every eligible debit | 52, 79, 66 | 123, 198, 153 |

`scripts/bench-checkout --repeats 1 --modes none,quorate --parts flash_sale`, three times at about 2aa3c66: a MySQL row, 16 cores of a busy machine, loopback, fsync on, no violation.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| No coordinator (/s) | 1,620 | 1,730 | 1,850 |
| Quorate (/s), at its limit on open checkouts | 1,330 at 256 | 1,220 at 512 | 708 at 1,024 |
| Ratio | 0.82 | 0.70 | 0.38 |

In the third run the search chose a limit at which admission refuses begins, 74,000 in all. Its search steps had reached 915 to 1,025 per second.

A transaction with a second write is not combined, and the last 1,000 debits of a row commit one by one.

## Followers without connections

With [commuting credits](escrow.md), `hot_row_credits.toml` committed only 457 of 4,000 per second on PostgreSQL. A thread dump showed 10 followers, and 1,400 threads in the pool's queue.
Each follower borrowed a connection for its preview and for an empty attempt, so a group was no larger than the pool. The steps below are cumulative. Each figure is one run of a
shortened workload on 11 shared cores at a load average of 40 to 110, on loopback and with fsync.

| Step | PostgreSQL (/s) | MariaDB (/s) |
|---|---|---|
| Before | 457 | |
| Followers share a preview of up to 250 ms, and skip the empty attempt | 3,887, which is every eligible credit | 638 |
| One `UPDATE` with the sum, if the followers differ only in amounts and guards | 3,881 on `hot_row_mixed.toml` | 1,451 and 1,173 |
| Followers of a failed or queued leader join another group, and one leader at a time waits for the row | | 1,175 |
| MariaDB inserts the records in batches of up to 64 | 8,918 of 16,000 offered | 3,887, with a p99 of 108 ms |

The sum was rejected above because each guard would have to be evaluated. Escrow amounts already include the guards, so the statement requires room for their sum, and single statements run if it matches no row.

The fourth step gained nothing on MariaDB by itself, because the inserts were the limit. It removes the collapse that a dump had shown: after 1 s followers ran alone, 14 of 16 connections blocked on the row, and the pool refused
the next leaders. MySQL still inserts each record with its own call, because its procedure must restore `LAST_INSERT_ID()`.

A table with safe triggers was never combined, because a trigger may read the session. So the benchmark's audit had never seen a combined commit. `declareTriggersCombinable` permits it, and the audit
attributes each write by the order of the undo records, and checks its amount. `marketplace.toml --scale 0.025 --audit` on PostgreSQL committed 131 per second without it, and 575, 302 and 304 with it, on saturated processors.

## Debits that meet no other

A follower's debit runs on another transaction's connection, so its own must first prove the default schema. Every debit did that, with a borrow of its own. Now only the debit of a row that
has another one does. In `marketplace.toml --audit` on PostgreSQL, whose pool sets session variables at each borrow, that had cost three of a debit's seven round trips.
