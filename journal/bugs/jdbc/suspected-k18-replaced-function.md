# A replaced PostgreSQL function wrote without an undo

Most statements now have a [code guard](../../decisions/migrations/code-guard.md) instead.

A model found it in the documents, where it was a caveat, and reproduced it on the released programs. For 10 s after `CREATE OR
REPLACE FUNCTION`, `lo_put`, `dblink_exec` and writes beside safe code survived a rollback.

## Cause

Lookups were cached for speed, and the count of written rows misses those writes.

## Fix

Each statement of a branch locks its relations and compares a fingerprint of all functions, views and policies. A verdict is
cached only for one fingerprint. A transaction that has called a function compares again before its commit. PostgreSQL cannot lock
a function, so DDL that commits during the statement can still run `dblink_exec` once.
`ConcurrentCallChangeTest#functionRedefinedAfterLastCheckDoesNotRun` shows that with `nextval`, and is expected to fail.

Cost: a round trip and a catalog query per statement; a single update takes 3 round trips instead of 2. An assertion in the
statement's own round trip was rejected, because its failure aborts the transaction after any unrelated DDL.

## Test

`PostgresqlUndoTest.replacedFunctionThatChangesLargeObjectIsRefused`. `ConcurrentCallChangeTest`, `PostgresqlImplicitCallTest`,
`NonTransactionalWriteTest` and the view case of `PostgresqlDefinitionTest` again have the assertions of dbde1d7: the function
must not run at all.

## What remains

`UndoKnownIssueTest#functionThatIsReplacedDuringStatementHasNoLastingEffect` replaces a function while the statement waits inside the server, after every
check that a client can make. The new body runs. Only a lock could prevent that, and an ordinary account can take none on a function: a call takes none, and
it may not lock `pg_proc` or its rows. The migration lock does not help, because the DDL may come from any connection.
