# Four round trips per branch

## Problem

A single-row update branch should take at most four database round trips; Seata sends seven statements. The minimum
without merging is four: the locking read, the update, the undo record and the commit. A TCP proxy that counts
changes of direction measured 4 on PostgreSQL, whose driver sends `BEGIN` with the first query, but 5 on MariaDB and
MySQL in a pool with autocommit, where `SET autocommit = 0` is a round trip of its own.

Those servers have no `UPDATE ... RETURNING`. The wrapper computes the after image for `column = value` and
`column = column ± value`, or it would be 6.

## Options

| Option | Round trips | Outcome |
|---|---|---|
| `allowMultiQueries` | Not measured | It is off by default and widens SQL injection for the whole application |
| Stay in the driver's autocommit mode and send `START TRANSACTION` | Not built | After any implicit commit or unnoticed rollback, later writes would commit without an undo record |
| Send `SET autocommit` behind the driver's back | Not built | Connector/J's multi-host modes may switch hosts between statements while it believes that autocommit is on |
| A MySQL procedure that inserts the record and commits | 5 with Connector/J, 4 with MariaDB's driver | Removed. Connector/J sends `SET autocommit = 1` again, even with `elideSetAutoCommits` |
| **`BEGIN NOT ATOMIC INSERT ...; SET autocommit = 1; END`** | 4 | Chosen for MariaDB with its own driver, which reads the mode from the server's status flags |

A failure of the merged statement is treated as a commit with an unknown result, unless it is a definite rejection.

Connector/J stays at 5 in a pool with autocommit and takes 4 in a pool without. That is a miss of the target for the
default pool setting.

## Fewer round trips on MariaDB

`checkout.toml --scale 0.09` (12 databases on one server) was bound by CPU, most of it in the server and spread evenly over
system calls, context switches and parsing. So the changes remove round trips. Each row is one run of 30 s on 24 cores of a
shared machine, with fsync on; the CPU is that of the server per offered checkout.

| Change | Round trips: update, insert | Offered/s | Server CPU, ms | Result |
|---|---|---|---|---|
| Start | 4, 3 | 3,600 | 3.1 | p99 2,910 ms |
| `COMMIT` in the undo statement of a pool without autocommit; that pool and server-side preparation in the benchmark, as Seata has; phase two stays out of autocommit mode | 3, 2 | 4,500 | 2.05 | p99 1,063 ms |
| An autocommit write travels with its undo record, and 40 connections per database | 2, 1 | 5,200 | 2.4 | Collapsed: commit share 0.88, and half again as many context switches |
| The same with 16 connections, and one cascade check per batch of undos | 2, 1 | 5,200 | 1.87 | Commit share 0.987 |

The changes within a row were not measured separately. A deferred write assumes a count of one; on another count, or a
violation, the transaction is rolled back and the write runs alone, so the application gets the database's own result.

That also gives Connector/J on MariaDB 4 round trips for an autocommit statement in a pool with autocommit, and the procedure
now commits for MariaDB's driver on MySQL. Connector/J keeps 5 in such a pool on MySQL, and for an explicit transaction on
MariaDB. The only way to 4 that is left is `START TRANSACTION` behind the driver's back, which was rejected above.

## Reloading definitions

Cached definitions expire after 10 s, so that a new trigger or index is noticed. At first every thread then
reloaded them itself. One `checkout_faults` run on MariaDB passed, but two runs of `checkout_database_faults` stalled
for seconds at about 10 s intervals (p99 1,132 and 3,990 ms, on a machine with a load average near 50 on 32 cores). I
first suspected the killed server, then the shared disk; a 4 KiB fsync took 5 to 12 ms throughout. Samples of the
process list showed ten sessions in "Opening tables" and "Removing tmp table" for the foreign-key query, which opened
every table of `information_schema` itself.

Excluding the system schemas cut that query from about 6 ms to 1.7 ms. Now one caller also reloads ahead of the
expiry while the others keep the old definitions, and a cold table is loaded by one thread. The three changes were
not measured separately under load.

## Killing a database server

All runs are `checkout_database_faults.toml --scale 0.025` (1,000 checkouts/s, fsync on, loopback) on a machine that
other work kept at a load average of 40 to 90. Every run had zero safety violations.

| Run | Result |
|---|---|
| PostgreSQL | No commit for 4.1 s after the server was back: HikariCP's reconnect backoff had grown to 5 s. The logs also showed 42,000-character messages, because each failed branch became the cause of the next |
| PostgreSQL, both fixed | Passed: commit share 1, longest outage 134 ms |
| MariaDB, twice | The catalog stalls above |
| MariaDB, with the early reload | Commit share 0.36. The order service's 8 connections had 1,900 waiters, and with a pool timeout equal to the transaction timeout it served only branches that were about to expire |
| MariaDB, 16 connections, confined to 12 cores shared with other work | Commit share 0.29, overloaded from the first second |

So MariaDB has not passed this workload's expectations yet; it needs a run with about seven free cores. The collapse is
real, though: a service that queues for its pool as long as the transaction may live does not recover from overload.

After the changes above it passed in all three runs with commit share 1 and zero violations, on 24 cores (p99 31, 136 and 463 ms). By then the
services' pool timeout was 2 s, and the availability probe no longer borrowed a second connection while a branch held one.

## Beginning by SQL

The probe before the write would have made MySQL with Connector/J and an autocommit pool 6. Both extra round trips belong to the
driver's `setAutoCommit`, so a branch whose first statement is a write now leaves autocommit mode in the statement that runs
the probe, and the undo insert restores it. That is 4 for both drivers on both servers, and 3 for an autocommit statement on MariaDB.

This is the option that was rejected above, with its two risks removed. It uses `SET autocommit = 0`, not `START TRANSACTION`, so
an unnoticed rollback cannot let a later write commit alone. And it is used only if the driver cannot replace the session: one
host, one of the two known connection classes, and no `autoReconnect`. A rollback goes through the driver, which resynchronizes it.

Wrong guess: that MySQL needs no procedure for it. A probe of the form `SET @p = (SELECT ... FOR UPDATE), autocommit = 0` kept its
metadata lock and failed after DDL as it should. But the later `SET autocommit = 1` returned success and committed nothing, and the row locks
stayed. The likely cause is that InnoDB joins the transaction while autocommit is still on and is never registered again. Every
MySQL test with an autocommit pool and a write by key failed. `quorate_begin_branch` runs the two as separate statements.

MySQL with Connector/J and a pool without autocommit went from 4 to 5, which misses the target. It has no begin to merge the
probe with, and after a merged commit HikariCP would send a rollback unless the driver's `commit` is called, which Connector/J sends by default.

## Batched undo

With a round trip per row, a 20,000-row undo on PostgreSQL took 37.6 s at 1 ms of added latency, and the undo of a 40,000-row update exceeded a 10 s timeout on all three servers on loopback.
Consecutive writes with the same SQL are now JDBC batches of up to 1,000, repeated row by row from a savepoint unless every update count is 1; the 40,000-row undo met its timeout on all three (one run, shared CPUs).
