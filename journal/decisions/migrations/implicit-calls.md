# Functions that PostgreSQL calls implicitly

Status: current.

The checks that PostgreSQL ran with every statement have since been replaced; see [database-cost.md](../../measurements/database-cost.md).

## Problem

The wrapper inspected the names before a parenthesis in a statement or a view, and column defaults. PostgreSQL also calls
functions for operators, casts, aggregates, `CHECK` and domain constraints, row-security policies and `alias.function`. In 17
of the 18 cases of `PostgresqlImplicitCallTest#writingFunctionIsRefusedBeforeItRuns` the function's write survived the global
rollback, without concurrent DDL. In the other, the write counters found it after it had run.

## Options

| Option | Verdict |
|---|---|
| Read the write counters around every statement | Not built. Two round trips and two scans of `pg_class` each, and the refusal follows the write |
| Parse operators, casts and types, and look each up | Not built. An implicit cast has no text, and every `=` would need a lookup |
| **List the database's implicit calls from `pg_depend`, and verify the list in statements that are sent anyway** | Chosen. One mechanism covers every kind of object, and the list is normally empty |

`VOLATILE` is the default, so the rule for explicit calls would have refused most tenant helpers and validators. `CallGraph`
therefore reads bodies. It is a search for words, not a parser. A statement is matched by name, which errs towards a refusal.

The first version started at the functions that some object uses and searched downwards for a writer. A review found these
writes that survived the global rollback, each without DDL during the statement:

| Case | Fix |
|---|---|
| A helper reaches the writer through an operator, a policy or `alias.function` | The search starts at every writer and goes upwards: through `pg_depend` to objects, and from their names to the bodies that contain them |
| A `STABLE` function wraps the writer, and the write counters are inconclusive: an upsert, or a failed statement during a streamed result | The same search. The wrapping function is refused before it runs |
| A callee is created, or a view renamed, after the list was loaded | The condition covers them, so the reload after 10 s is gone |
| A domain's constraint runs for a literal, without the domain's name | Every statement is refused, as for a cast |
| An operator exists only between two statements of a local transaction that had already checked the table, or is newer than the snapshot | Every statement or batch checks, under REPEATABLE READ on another connection |

The last fix costs a round trip for each repeated read of a table, and under REPEATABLE READ two or three per table and statement.
Under READ COMMITTED a repeated write only evaluates the condition once more.

Rejected without building it: treating every helper as a writer while any implicit writer exists. It would not cover the `STABLE`
function that a statement calls by name. Dynamic SQL and other languages do get that kind of answer: they count as writing.

Wrong guess: that a list loaded under REPEATABLE READ must never be cached. The lookup's caller reads the cache, so it then used
the old list. A lookup's snapshot is new, and a compare-and-set keeps a slow load from replacing a later one.

## Staying current

A condition travels with the table check, with `RETURNING`, with the lock of a read and with each lookup, so `RoundTripTest`
is unchanged. Only a query without a table or a looked-up function, such as `SELECT 1 + 1`, gets a check and a transaction of its own.

The condition sums the distinct functions in use, not their users. Otherwise each temporary table with a copied `CHECK` would
replay every open branch. Users are summed only for functions that write. It also sums the `xmin` of all user-defined functions
except those in C, so any DDL on one, even a temporary one, replays the open branches at their next write.

| Catalog | First version, µs | With all functions, µs | Load, ms |
|---|---|---|---|
| Empty | 223, 194, 150 | 153, 159, 118 | 14 to 23 |
| `citext`, `hstore`, `pg_trgm` and `btree_gist` | 251, 227, 214 | 236, 397, 289 | 17 to 22 |
| Also 1,000 functions, 30 of them in 300 constraints | 393, 237, 341 | 414, 553, 455 | 86 to 111 |
| Also every other bundled extension; none has an implicit call | 548, 620, 581 | 615, 744, 2,092 | 51 to 65 |

Medians of 301 round trips of the condition in three alternating runs on PostgreSQL 15, loopback, 8 shared cores. `SELECT true`
took 85 to 180 µs. A write evaluates the condition twice. Throughput was not measured.

Wrong guess: that leaving `pg_attrdef` out of the start set leaves defaults alone. A function that a view and a default both
used made every write to the table a refusal, where only those that use the default had been.

## Built-in writers in a helper's view

The upward search lost one case that the downward one had: a helper that reads a view that calls `lo_unlink`. `pg_depend` has no rows
for built-in functions, so the search now also matches their ids in the parse trees of views, and the fingerprint covers `pg_rewrite`. That
adds a scan of the users' rules to each check; its cost was not measured.
