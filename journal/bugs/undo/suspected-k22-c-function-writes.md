# PostgreSQL functions in C wrote without an undo

A model found it in the documents, where it was a caveat, and reproduced it on the released programs. An `UPDATE` through `dblink`
and a `lo_put` through `query_to_xml` survived a rollback, and a read through `dblink` was not validated.

## Cause

All functions in C were trusted, except for seven names.

## Fix

A volatile function outside `pg_catalog` is a writer in any language, except those of `pgcrypto` and `uuid-ossp`. So is each
function that runs SQL from an argument. Built-in writers are also found in defaults, constraints, policies and domains. Cost: a
read-only `crosstab` or `dblink` needs `declareFunctionSafe`.

## Test

`PostgresqlUndoTest.volatileFunctionOfExtensionAndQueryInArgumentAreRefused`.
