# Recreating a function created a second `quorate_undo`

**Found by.** A model, testing the fix for restored dumps (fixes14/01).

**Symptom.** On PostgreSQL with the search path `tenant, public` and a function missing in `public`, `wrap` failed and left empty tables in `tenant`.
They became the home of every later start, and a pending undo was parked as lost.

**Cause.** The check named the home schema, but the DDL is unqualified.

**Fix.** If the home is not the current schema, the DDL runs in a transaction whose search path is the home. A session setting would not survive PgBouncer.

**Test.** `DatabaseMoveTest#missingFunctionIsCreatedInTheHomeSchemaBehindAnotherSchema`.
