# Combining the undos of a batch

Status: current.

## Problem

The undos of a batch shared one local transaction, but each had its own statements: the claim of its records, a locking read, its writes and the
read that verifies them. That is at least four round trips. At 100 µs each, a server applies at most 2,500 undos per second. `database_outage.toml` leaves 1.2 million
undos in one database and adds 2,000 per second, so it needs 8,700 to drain in 180 s. These two rates are computed, not measured on a server.

## Decision

A batch with at least eight undos first tries them together.

1. One query claims the records of up to 512 transactions. It omits those with a record above 4 KiB, which bounds the memory at 32 MiB.
2. `UndoCombiner` merges the records that have the same sequence of tables, statement by statement. Pending transactions have disjoint write locks, so every
   interleaving of their statements is a history that one transaction could have had. The planner and its final comparison are those of a single undo.
3. After any failure, the attempt is rolled back and the batch runs as before. So only a separate undo is ever parked or reported as blocked.

A transaction keeps its own plan if it has a reservation, an event, a large object, an orphaned reference, a table without a key, an earlier conflict, or a sampled trace, whose span would be lost.
It also does if a table has a trigger that does more than assign columns, or calls stored code. A plan reads all rows before it writes, so it would overwrite what one
undo's trigger writes to the row of another, where separate undos report a conflict. A transaction that has only inserted rows is exempt: its undo restores no value, so it overwrites nothing.
The audited benchmark has such triggers, and the separate plans of its inserts were 48% of the samples in phase two during a drain.

## Results

The transactions of `CombinedUndoTest`, 20 with four branches in two tables, in statements per batch.

| | Separate | Combined |
|---|---|---|
| PostgreSQL | 222 | 23 |
| MariaDB and MySQL | 209 | 29 |
| SQLite | 187 | 26 |

The combined counts are the same for 10 transactions. SQLite has no round trips. On one thread, with batches of 300 undos and 600 commits, phase two fell from
15.7 to 14.0 µs per branch without triggers, and from 25.8 to 23.6 with them; each is one pair of simultaneous runs on a busy machine.

## Cost

A batch with a locked row waits for one more lock timeout of 250 ms, and one with a conflict does its reads twice.

## Rejected

| Option | Reason |
|---|---|
| Deferring the undos to the commit without a separate attempt | A failed commit is split in halves, so one locked row among 1,024 undos would cost ten lock timeouts |
| One audit function instead of four in the benchmark's triggers | It takes 0.8 µs per trigger instead of 2.0, but the functions are only 2.4% of a drain's profile |
