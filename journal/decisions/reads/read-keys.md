# Read keys

Status: current.

## Problem

A branch commits locally before the decision, so another transaction can read a write that is later undone, and commit
something computed from it. In 0.1, JPA code lost money that way under default settings. Validation needs, for any statement,
keys that match every undecided writer whose rows it may have seen. They must match few others: at 1,333 transactions/s per
database, each undecided for 50 ms, a table has about 67 undecided writers, and with 3% rollbacks only 13% of the reads that depend on
all of them pass.

## Design

The `sql` package has two passes. `RelationScanner` finds every name that may be a table, and errs towards too many.
`QueryParser` finds the blocks that it understands, and reports which name tokens it consumed. Every other name gets its table's
mark. A construct that the parser skips therefore costs precision and not soundness, and an unreadable definition gives every
writer of the resource.

`ValueFlow` is a directed graph of equalities. An outer join restricts only the operand that may lack a match, a subquery does not
restrict its enclosing block, and an edge needs two columns with the same `Comparison` domain. Each table reference gets a list of
lookups by selectivity, and an execution uses the first whose values convert.

An ORM's eager join names no value of the joined table, so `ResultBinder` takes those keys from the returned rows. A missing row
reveals nothing. So this applies only to a source that removes no row and does not move one across a limit, or to a value of a
source that has at most one row. The first plan had a rule for foreign-key parents alone. The general rule also covers fetch joins,
joined inheritance, many-to-many joins and subqueries in the select list.

The analysis has its own cache and does not depend on the capture plans, so validation can move to another acquire without a change here.

## Options

| Question | Options | Choice |
|---|---|---|
| Keys of MySQL text | `WEIGHT_STRING` in the next image query; a query per read; weights computed in Java | Java. The first couples every read to a later write's SQL, and has no query to join in a branch that only reads. The server gives the weights of the 95 printable ASCII characters once per collation, and confirms the result for a string of all 9,025 pairs. A collation with contractions fails that check. It and other text take a query per value |
| Weights of all of Unicode | Not built | Contractions cannot be excluded by checking 4 billion pairs |
| Marks per column or per index prefix | Not measured | Per prefix. With `(tenant, sku)`, either column alone would match unrelated rows |
| Too many marks | Refuse; mark the table | A table mark with a hash that no reader has. Readers already match that, for writers with another index list |
| A write by unique key | Validate its predicate; exempt it | Exempt if its count shows that it found every row. Those rows are locked, so a checkout's updates have no keys |
| `SET synchronous_commit = off` | Refuse the statement; reset it in the undo insert | Reset. It takes no round trip, and also covers `set_config` and a `SET` from before the transaction |
| Whether a routine writes | Its declaration; its body | The body. MySQL does not enforce the declaration, and the default on both products says that it writes |

Computing the keys of a cached statement took 0.2 to 0.9 µs for an integer primary key and 0.6 to 1.0 µs for a text key of ten characters
(after warm-up, the three servers' dialects, one thread on a loaded 32-core machine, 500,000 executions per sample).

## Tests

`ReadKeyPropertyTest` runs 100 random statements before and after each of 20 random writes. If a result changes, the keys of both
executions must match the writer. 700 seeds on SQLite and 30 on each of the four databases passed. With one rule removed, these many
of 40 SQLite seeds failed:

| Removed rule | First generator | With queries shaped like fetch joins |
|---|---|---|
| Mark the before image | 40 | 39 |
| An outer join restricts one side | 24 | 24 |
| An inner join removes rows | 17 | 19 |
| `WHERE` removes rows | 2 | 15 |
| An empty result reveals no value | 9 | 7 |
| A source that a filtering join uses filters too | 3 | 6 |
| The order may depend on the joined source | **0** | 6 |
| Aggregates hide rows | 1 | 1 |
| An offset hides rows | not run | **0** |

So the first 700 passing seeds said little about the rules for result keys. `ReadKeyTest` has a fixed case for the weakly covered ones.

`ReadValidationPropertyTest` runs writers and a reader through the wrapper and a real coordinator, against a bare database that runs
only what commits. 60 seeds of 30 rounds passed on each of the four databases, and it fails on each when the test removes the read keys from
the requests. Writers are decided when a request has waited 20 ms, so a seed does not fix the schedule; the oracle does not depend on it,
and a failure prints the round. It has no reservable or version columns, functions or triggers.

## What failed

- Without validation, 30 rounds of purely random statements passed on MySQL: few statements see a given write. A third of the
  reader's statements are now searched for on the oracle.
- The client took the coordinator's answer to a waiting acquire with a stale read for a lock timeout, and rolled back. The oracle
  test found it in 2 of 48 runs.
- A defect of 0.1: under a `NO PAD` collation, changing a foreign key from `'e'` to `'e '` took no lock on either parent,
  because the comparison keys omit trailing spaces.
- `UPDATE IGNORE` reads unique indexes without reporting an error. The first version gave it no keys for them.
- The first query for trigger bodies took 1 s per table on PostgreSQL. `pg_partition_tree` is estimated at 1,000 rows, which
  apparently caused JIT compilation. With an array, estimated at 10, and one query per function, a whole table load takes about 30 ms.
- Reads load definitions too, at 25 to 30 ms per table with its parent. The catalog reloaded every table that it had ever seen in one
  request, which would be 2 s for 75 tables. It now reloads one table per statement, and only those in use.
- Following every routine with the called name, in any schema, looked merely imprecise. With two services on one server it
  reached the other's tables, which is refused.
- One apparent wrong result was MariaDB 10.11's own: by an index on a binary collation, `id BETWEEN 'E' AND 'e '` returns only `'E'`.
  The generator avoids bounds that are equal in the connection's collation.

## Gaps that were closed later

| Gap | Options | Choice |
|---|---|---|
| A replaced view or function kept its keys for 10 s | No cache, at 30 ms per table; the fingerprint of the whole catalog, at up to 0.6 ms; a condition per body | A condition per body: its `xmin`, or a hash on MySQL. It runs when the keys are first computed. That is after the statement, so it needs no lock, and a read that is never validated pays nothing |
| A migration renames a table and creates a view of its old name, whose readers kept the old table's keys | Writers also mark dependent views; a mark with a hash of all table names; a lease that new writers wait out; a check before the commit | The check, for tables that are read and not written. It travels with PostgreSQL's commit, and a global transaction on MySQL has made it already. Reads by primary key match no mark, a hash would stall every reader after any `CREATE TABLE`, and a lease delays each first write |
| Operators, casts, domains and aggregates that read a table | Resolve types in the wrapper; `pg_locks` after the statement; match by name | By name, like the implicit writers. A cast or a domain has no certain name in the text, so its function's tables count for every statement. Most such functions read none |
| `IGNORE` stores `0` or `''` for `NULL`, the zero date, or `?` for a character | Compute the stored value; the table's mark | The table's mark. An invalid `ENUM` member looked like a fourth case. Its test showed that no branch can write a row with that value, so nothing conflicts with it |
| `FOR UPDATE` through a view or a subquery took no global lock | Lock all rows of the base tables; refuse; select the keys through the view | Select the keys, and refuse only a view that lacks them. A subquery runs again as a query of its own. The server's parser tells whether it is correlated, which replaced a draft with rules about its position |

## Limits

`IN (SELECT ...)` does not restrict the outer table, and no predicate is pushed into a view or a derived table. The names of the
schemas that Aiven and HeatWave add are from memory; no managed service was tested.
