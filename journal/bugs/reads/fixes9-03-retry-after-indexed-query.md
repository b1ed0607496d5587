# A retry committed the undone value of an indexed query

**Found** by a model, testing the real system (fixes9/03). As fixes6/01, with a query by a unique key.

**Cause.** That fix applied only if the rejected query had named its rows by primary key.

**Fix.** It applies to any rejected query.

**Cost.** A retry that repeats only a read by primary key keeps failing for up to 30 s, even if the rejected query returned only that row.

**Test.** `EarlierReadTest.retryThatOmitsAnUndoneIndexedQueryKeepsFailing`
