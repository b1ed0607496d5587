# A write that was repeated after 40001 saved the undone value

**Found by** a model, reading the documented limits.

**Symptom.** A local transaction read 7, which was undone, and its insert failed with 40001. A retry of only the insert committed 7.

**Cause.** The queries of a transaction that failed with class 40 were dropped, so that an error handler could write.

**Fix.** The connection and the request keep a `StatementHistory` of that transaction for 30 s. A write with the same text and parameters validates the queries that preceded it there.
An error handler runs other writes, and any query of one of the tables removes the history, so a retry from the query always works.

**Limits.** It misses a retry with other or unknown parameter values, an uncaptured write, a global transaction, and statements beyond the first 256.

**Cost.** A list of the parameters for each local write.

**Test.** `WriteRetryTest`. The first version recorded a write after its execution, and missed SQLite, where the failure precedes that.
