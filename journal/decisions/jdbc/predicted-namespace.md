# The first statement verifies a predicted namespace

Status: current.

This supersedes the cost of [bug-suspected-01](../../bugs/jdbc/suspected-01-tenant-pool.md), and keeps its guarantee.

## Problem

A pool may select a tenant's schema on each borrow, so each borrow read the role and the search path, or `DATABASE()` and `sql_mode`. A branch that starts with a write
borrowed twice, because it needs the namespace for its lock keys and returns the connection while it waits. That was 7 of a checkout's 44 round trips, and half of a plain read's.

## Design

The first statement of a connection is planned for the pool's default. If the check fails, the statement has had no effect: its transaction is rolled back, and it is planned again
(`ReplanException`). Locks that it has requested in the wrong schema are surplus. After one mismatch the pool's namespaces are read, until 1,000 consecutive ones are the default.

| Server and driver | Check |
|---|---|
| PostgreSQL | A leading assertion: 5 µs prepared, 26 unprepared |
| Connector/J | None if the driver's count of commands is the same as at the connection's return, because then nothing can have changed it |
| MySQL | Otherwise an assertion in the argument of `quorate_begin_branch`, which needs no new procedure |
| MariaDB | Otherwise the prefix `SET STATEMENT`, on statements that the binary log omits |
| Any other case | A round trip, as before. That includes a query on MySQL with MariaDB's driver |

A statement that may change the session, and a debit that another connection may run, read the namespace first. So does every later borrow of the same connection,
and a write that MariaDB runs with its commit ([testing-guards.md](../../testing/testing-guards.md)).

| Rejected | Reason |
|---|---|
| Session-state tracking | Connector/J has it off by default, and neither driver reports `sql_mode` |
| The schema in the result's metadata | It misses `sql_mode`, and queries without a plain column |
| Trusting a pool after many equal borrows | The first tenant can come at any time |

Wrong guess: that the check of the database's availability could move to the request for locks. Planning borrows a connection if a definition is not cached, so during an outage branches would have waited for the pool.

**Tests.** `PredictedNamespaceTest`, `TenantPoolTest`, `RoundTripTest`.
