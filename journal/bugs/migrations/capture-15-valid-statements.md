# Two valid PostgreSQL statements failed through the wrapper

**Found by.** A model that tested release 0.4. A batch with `unnest` in `VALUES` always failed with 40001, and `WITH RECURSIVE"name"` with a syntax error.

**Cause.** The batch expected one row for each entry, and the code guard was inserted before `RECURSIVE`.

**Fix.** A batch with a built-in set-returning function runs entry by entry, and such a query gets no prefix. A user-defined set-returning function is not recognized.

**Test.** `UncommonSqlTest#setReturningBatchAndRecursiveQueryWithoutASpaceSucceed`.
