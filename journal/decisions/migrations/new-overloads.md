# Read plans follow the fingerprint of stored code

Status: current.

**Problem.** A plan verified only the functions that it had found. In a model's trial on PostgreSQL, a new overload that read a table committed an undone 7; 12 s later it did not.

| Option | Verdict |
|---|---|
| Key plans by the fingerprint | A statement is planned before it reads the fingerprint, so its first execution after the DDL is still wrong |
| Add the fingerprint to each plan's validity condition | Any DDL in the database, even a temporary view, makes running statements depend on every writer |
| After the fingerprint has changed, compare the routines that plans have looked up | Chosen: `RoutineVersions` |

A statement of a global transaction already reads the fingerprint, and a statement with stored code already sends a validity query, which now includes it. So no statement gains a round trip until DDL occurs.
Each generation of the schema reads the fingerprint once.

## Local statements without stored code

They read no fingerprint, so they missed the first overload of a built-in function or operator for up to 10 s. Almost every query is exposed, because even `varchar = varchar` has no exact match in `pg_catalog`.
The times are those of a prepared keyed read in pgbench on PostgreSQL 15: one client on loopback, three shared cores of a busy machine, no stored code, three alternating runs of 1 s.

| Option | Time | Verdict |
|---|---|---|
| No check | 21-27 µs | |
| The fingerprint in the round trip of each query | 52-70 µs | More than doubles the database's work for each read |
| The highest oids of `pg_proc`, `pg_operator` and `pg_cast` instead | 42-80 µs | No cheaper, and misses a rename |
| The fingerprint in the round trip of a local write | The same 30-40 µs, for a transaction's first write and each write after a query | Chosen: `OverloadCheck` |

If a name has gained its first stored overload, the transaction depends on every writer since its first statement. A replaced function does not count, or an ordinary migration would delay unrelated writes.

## Local queries

The check with a write left a wrong result: a query in a transaction without a write was not verified, and a later transaction could store its value after the undo.
So the fingerprint now follows each local query, in its round trip (`LocalCodeCheck`). A run that has used unknown code depends on every writer before it returns.

| Position of the check | Verdict |
|---|---|
| Before the query | A query that waits for a migration's table lock resolves its names after the check |
| After the query | Chosen. Under READ COMMITTED it sees all DDL that the query has seen. Under a fixed snapshot it is repeated on another connection |

The fingerprint no longer hashes 22 built-in functions. `pg_depend` has no rows for them, so only their renaming by a superuser changed that sum.

**Test.** `NewOverloadTest`.

A statement without stored code now has a [code guard](code-guard.md) instead of either check. The fallback also compares the row-security policies, since a new one can make a read of its table read others.
