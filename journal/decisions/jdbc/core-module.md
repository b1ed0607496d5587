# A core that every kind of branch shares

Status: current.

## Problem

Undo records, try-confirm-cancel and the outbox were one module. `DatabaseGuard`, which each of them needs, reached 119 files and 13,753 lines through `Dialect` and `Session`. Prepared branches would have become a flag inside the undo wrapper.

## Options

| Option | Verdict |
|---|---|
| Move the whole `dialect` package, 11,700 lines, into the core | Rejected. Most of it reads catalogs and encodes values, which only undo needs |
| **A `CoreDialect` of ten methods, which each full dialect extends** | Chosen. The guard takes a `CoreSession`, which is a plain connection or the wrapper's session with its statement cache |
| A module for the SQL parser | Not done. It has one user, and four of its files need the undo module's column types |
| Let `quorate-jdbc` stay the undo module | Rejected. Programs get try-confirm-cancel through those coordinates, so the undo module would have depended on it |

`DataSourceOptions`, `QuorateConnection` and `RowKey` are in the core and keep their package, because `JdbcTccStore` and the outbox name them. So that package spans two jars, which the module path refuses. `quorate-sdk` is one jar.

A store of actions no longer runs the undo dialect's startup checks, such as those of `sql_mode` and of PostgreSQL's log position. It uses neither.
