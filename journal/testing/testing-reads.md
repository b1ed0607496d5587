# Testing decided reads

Three nodes on loopback, a pool of 20, and 67 closed-loop writers with 3% rollbacks that stay undecided for about 300 ms; only a rollback writes -1. Tables have 50,000 rows.
Each cell is one run of 10 to 20 s on 11 shared cores with a very uneven load, which was lowest in the runs with the deferred replay and in the pool run after the fix. No run returned an undone value. With the opt-out, 127 of 147 latest-100 lists did.

| Failed of all, on MySQL | Before | Row by row |
|---|---|---|
| Lists and pages through JDBC, Hibernate and MyBatis, without REPEATABLE READ set | 8 of 33 | 0 of 48 |
| Export of an updated table | 1 of 2 | 0 of 2 |
| REPEATABLE READ: a count, then a list | 18 of 19 | 0 of 58; 20 of 27 without the deferred replay |
| REPEATABLE READ: a product, then a hot row | 146 of 177 | 20 of 593, with the deferred replay |
| REPEATABLE READ: a hot row, then a product | 48 of 86 | 89 of 342 |
| Writers beside 40 readers with open results, on PostgreSQL with a pool of 10 | 2,438 of 2,579 | 0 of 507; the readers fail instead |

## Ranges

A run beside 67 writers passes with probability 13%. `RangeRepair` validates each row instead.

| Option | Verdict |
|---|---|
| Omit every undone row | An export loses existing rows, and a short page ends a pagination |
| Mark inserts at the coordinator | Costs every checkout a mark. A lookup by key after the undo costs only the reader |
| Omit rows that no longer exist, fetch spare rows, and read the others again | Replaced, see busy-ranges.md. A row that is read again can be newer than the rest, so REPEATABLE READ transactions only omit |

## Other finds

- Readers without a permit held their connections for 1 s each, and starved the writers that they awaited. They now yield to branches, and leave one permit to writes.
- A transaction's second wait kept a copy of the rows, but rolled back the write of the query's function.
- A copy returned 1 for a `TINYINT(1)` of 2 with Connector/J. The comparison covered 320 getter results with a driver-level fetch size. `getDate` of a copied PostgreSQL `time` still fails.

## Open

Streams of over 8 MiB and queries by a busy index value still time out. REPEATABLE READ still fails after an undone update, or when a further query follows a wait without a permit.
Column grants, outside DDL and faults were not tested.
