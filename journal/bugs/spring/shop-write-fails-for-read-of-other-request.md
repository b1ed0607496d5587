# A write failed because of another request's read

**Found** by a model, testing the real system. A handler with a single `UPDATE` failed with 40001 in 16 of 64 requests, and had no query to repeat.

**Cause.** A write validates its thread's latest read of the row. In a web server, that read belonged to an earlier request.

**Fix.** The starter gives each servlet request its own `ThreadQueries`, from its first filter on. A value that passes from one request to another had this protection only if both happened to get the same thread.

**Test.** `RequestReadTest.writeDoesNotValidateTheReadOfAnEarlierRequest`

**Cost.** A few small objects for each request.
