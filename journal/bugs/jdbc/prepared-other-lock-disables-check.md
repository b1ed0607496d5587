# A lock of another table disabled the check for lost updates

**Found by** a model that tested the Node.js SDK. Reading the code showed the same mistake in Java.

**Symptom.** A branch read 100 with `FOR KEY SHARE` or `FOR UPDATE OF another_table`, another transaction added 50, and the branch stored 90.

**Cause.** Any lock clause counted as protecting every value of the result.

**Fix.** Such a query counts as a plain read of a table that its only lock clause does not protect.

**Tests.** `LostUpdateTest#lockOfOtherTableOrOfKeyDoesNotDisableCheck`. In `conformance.test.ts`, "a lock of another table does not disable the check", and "a stale value is not replaced" with `FOR KEY SHARE`.

**Cost.** The following update pays for the check.

**Open.** A query with several lock clauses, or with `OF` and a self-join, still counts as locking. In Java, so does the read of a joined table.
