# Leaving results and sessions as the driver would

Status: current.

Comparing scripts on the bare driver and through the wrapper showed differences even outside global transactions. The wrapper's own
statements share the session with the application, and behind PgBouncer with strangers. `DriverEquivalenceTest` repeats that
comparison.

## Settings

Release 0.1.0 set its timeouts once per connection. Through PgBouncer in transaction mode an unrelated client got
`lock_timeout = 250ms` and READ COMMITTED, and after a server connection was recycled nothing protected us. A read-only local
transaction was ended after 10 idle seconds.

| Option | Result |
|---|---|
| PostgreSQL: `set_config(..., true)` ahead of the first statement | Chosen. pgJDBC sends both in one round trip |
| Phase two: `SET TRANSACTION` after the driver's `BEGIN` | Not possible inside the savepoint of `autosave`. Phase two sends `BEGIN ISOLATION LEVEL` itself |
| MariaDB: `idle_write_transaction_timeout` for the session | It would end local writers too |
| MySQL: a `SET` before and after each branch | 6 round trips instead of 4 |
| MySQL: new procedures with a timeout parameter | Existing databases and accounts lack them |
| MariaDB, MySQL: two prepared `SET wait_timeout` statements, numbered like definition probes | Chosen. The released procedures run them, at no round trip. A paused branch on MySQL now ends near its deadline, not after three minutes |

Moving statement execution into `StatementSender` briefly read the count from `getUpdateCount` after `executeUpdate`. sqlite-jdbc
leaves that stale, so updates were recorded as no change. The tests that had been run covered only the servers.

## Diagnostics

`ROW_COUNT()`, `FOUND_ROWS()` and warnings describe the previous statement, which is now often the wrapper's. No SQL sets them, so
they cannot be restored. The wrapper saves them directly after the application's statement and substitutes them into the next one.
That takes a round trip only if there are warnings, or for `SQL_CALC_FOUND_ROWS`.

`ROW_COUNT()` inside an `INSERT` still differed on MySQL: the wrapper stored the previous statement's count, and the bare driver -1. The
wrapper had the value that the manual describes. Connector/J queries the session's read-only state before a write by `execute` or
`executeBatch`, though not by `executeUpdate`, and that query is what gets counted. Two driver properties and the server's version decide
whether it does, so the wrapper tries it, in up to three round trips that only such a statement pays. Batches had no substitution at all.

A replay gave an insert a new key unless `getGeneratedKeys` had returned it. MyBatis' `selectKey` reads it with SQL instead, and
its child rows then referenced the old key. A replayed `INSERT ... VALUES` now keeps its keys, and sets `LAST_INSERT_ID()` in its
last value, because earlier values may read it.

## Errors

A mistyped table or column was refused with `0A000`, which frameworks do not translate as bad grammar. Imitating each server's codes
would repeat its parser. After any refusal the server now parses the statement without running it, and its error wins.

## MySQL's JSON

Its binary form holds decimals and dates that its text does not mark, and SQL cannot read that form. Enumerating types with
`JSON_TABLE` would add a subquery to every image. Instead the image notes whether the text parses back to the same document. If not,
`JSON_SEARCH(document, 'all', '%')` lists the true strings, and the undo casts every other string and each fraction.

## The snapshot is session state too

InnoDB takes a transaction's snapshot at its first plain read, so programs lock a parent row and then read its children without a lock. An audit of that
pattern lost one credit in 64 commits, and then none in 4,600. MySQL's `information_schema` is read through InnoDB, so the wrapper's reload of a
definition took the snapshot before the lock. Release 0.1 has the same fault. Definitions are now read on phase two's connection while a transaction is open.

The lookup of a transaction's own credits was a second such query, on MariaDB too, and moved there as well. It stays in a transaction that holds a reservation, because neither alternative is safe; both were rejected by reasoning:

| Option | Why not |
|---|---|
| Phase two's connection | An undo may be waiting there for the reserved row, while the other buyers exhaust the pool |
| A locking read | It locks the gap in which every other branch inserts its undo record |

Skipping the lookup when the grant reports no other branch would close most of the rest.
