# Functions that PostgreSQL calls implicitly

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

`PostgresqlImplicitCalls` starts at the functions that some object uses, keeps those that may write, and follows `pg_depend` to
the tables, views, types and operators that reach them. A statement is matched by name, which errs towards a refusal.

`VOLATILE` is the default, so the rule for explicit calls would have refused most tenant helpers and validators. `CallGraph`
therefore reads bodies. It is a search for words, not a parser, and does not follow the operators or policies that a body uses.

## Staying current

A condition travels with the table check, with `RETURNING`, with the lock of a read and with each lookup, so `RoundTripTest`
is unchanged. Only a query without a table or a looked-up function, such as `SELECT 1 + 1`, gets a check and a transaction of its own.

The condition sums the distinct functions in use, not their users. Otherwise each temporary table with a copied `CHECK` would
replay every open branch. Users are summed only for functions that write. It omits a function or view that a body names and
that is created, or for a view redefined, later; the list is reloaded after 10 s for those.

| Catalog | Condition, µs | `SELECT true`, µs |
|---|---|---|
| Empty | 126 | 143 |
| `citext`, `hstore`, `pg_trgm` and `btree_gist` | 177 | 104 |
| Also 1,000 functions, 30 of them in 300 constraints | 242 | 104 |

Medians of 301 round trips on PostgreSQL 15, loopback, 8 shared cores, one run. A load took 7 to 15 ms. A write evaluates the
condition twice. Throughput was not measured.

Wrong guess: that leaving `pg_attrdef` out of the start set leaves defaults alone. A function that a view and a default both
used made every write to the table a refusal, where only those that use the default had been.
