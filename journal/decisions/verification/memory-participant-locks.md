# The locks of memory participants

Status: current.

`--participants memory` still deferred credits under a reservation, and declared no marks, as release 0.2 did. The audit shared those settings. So it accepted
overlapping credits, and any number of writes in a transaction with a credit, also on real databases.

A credit now takes the write lock and applies at once. A write sends its table's mark, and a debit two marks for the table and one for each row.
`MemoryLocksTest` records the requests of both kinds of participants, and compares each with the same model.

Using the wrapper's `MarkFormat` directly was rejected: it needs a catalog from a database. The model sends keys and marks in one request, where the wrapper may use
two. So it still understates the number of requests, and the time for which a lock is held.

The workload inserts an order and credits one row, at 500/s, with `--reservable --audit --groups 3`. These are single runs on a busy shared machine, with fsync and loopback.

| Participants | Commits/s | Commit share |
|---|---|---|
| `memory` at 5c106b41 | 481 | 1.00 |
| `memory` now | 97 | 0.20 |
| PostgreSQL at 5c106b41, measured earlier at 250/s | 28 to 35 | 0.11 to 0.15 |

The cost of the marks for the highest `memory` rates was not measured.
