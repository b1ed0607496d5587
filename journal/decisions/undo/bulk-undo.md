# Large undos

Status: current.

**Problem.** With one healthy instance, an undo must run within 10 s. An undo took one round trip per row, and a database has one batch in flight.
Behind a proxy that adds 1 ms, 20,000 rows took 37.6 s, and an unrelated undo of one row waited 36.6 s.

## Fewer round trips

| Option | Result |
|---|---|
| JDBC batches (9a7df2d) | Only pgJDBC pipelines them by default. Connector/J sends each row by itself, and MariaDB's bulk protocol encodes inserted values differently. 40,000 rows on MySQL exceeded 10 s over loopback |
| A join with a `VALUES` list | Not built: three syntaxes, and each derives column types in its own way |
| One statement for up to 200 rows: `VALUES`, `IN`, and a `CASE` for each column whose values differ | Chosen. It is the same SQL everywhere, and covers counters, versions and tables without a key |

A `CASE` converts its results to a common type. Instead of proving that harmless for each type, driver and protocol, the undo reads such rows again. A difference, an
unexpected count or an error rolls the statement back to a savepoint, and its rows are written one by one.

## A second connection

Statements that alternate between tables form no groups, and reordering them is unsafe with cascades. So grouping bounds nothing. An undo of 2,000 changes or more
now runs on a second connection, and its batch reports it as blocked. That needs no new message: a later delivery finds its barriers. If the pool has no connection within
1 s, or the undo has a conflict, the batch applies it as before. Several batches in flight would have needed a poll for each, and ranges of deletions that complete out of order.

## Measurements

40,000 rows behind a proxy that adds 1 ms to each request; fsync on, one coordinator node, single runs with the three databases side by side on 16 cores.
Times run from the rollback to the release of the locks.

| Undo of | PostgreSQL | MariaDB | MySQL | Round trips |
|---|---|---|---|---|
| An update of two columns | 4.5 s | 5.0 s | 5.1 s | 1,030 to 1,100 |
| A delete | 2.0 s | 2.3 s | 3.5 s | 800 to 860 |
| An insert | 2.0 s | 2.3 s | 2.2 s | 800 to 850 |
| One unrelated row meanwhile, at worst | 0.21 s | 0.28 s | 0.29 s | |

A transaction of alternating single-row statements still needs a round trip for each, as its phase one did. On SQLite, which has one writer, a large undo still delays the others;
40,000 changes take 0.4 s there.
