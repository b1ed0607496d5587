# Read plans follow the fingerprint of stored code

**Problem.** A plan verified only the functions that it had found. In a model's trial on PostgreSQL, a new overload that read a table committed an undone 7; 12 s later it did not.

| Option | Verdict |
|---|---|
| Key plans by the fingerprint | A statement is planned before it reads the fingerprint, so its first execution after the DDL is still wrong |
| Add the fingerprint to each plan's validity condition | Any DDL in the database, even a temporary view, makes running statements depend on every writer |
| After the fingerprint has changed, compare the routines that plans have looked up | Chosen: `RoutineVersions` |

A statement of a global transaction already reads the fingerprint, and a statement with stored code already sends a validity query, which now includes it. So no statement gains a round trip until DDL occurs.
Each generation of the schema reads the fingerprint once.

**Still open.** A local statement that uses no stored code reads no fingerprint. A first overload of a built-in function or operator that reads a table is noticed at the instance's next global statement,
or within 10 s. Closing that costs a catalog query for every local read.

**Test.** `NewOverloadTest`. Expected to fail: `#localQueryNoticesTheFirstOverloadOfABuiltInFunction`.
