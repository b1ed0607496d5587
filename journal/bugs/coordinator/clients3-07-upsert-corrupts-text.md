# An upsert stored a mix of old and new bytes

**Found by** a model, testing the real system.

**Symptom.** `ON DUPLICATE KEY UPDATE content = VALUES(content)` kept the old value, or a mix, if `content` was the first assigned column and had a `TEXT`, `BLOB` or spatial type on MariaDB, or `JSON` on either server.

**Cause.** The guard was an assignment of that column to itself. For these types the old and the proposed row share one buffer, which the assignment overwrote.

**Fix.** The guard uses the first assigned column of another type, or else any such stored column. A table without one is refused. Wrapping the first value in `IF` was rejected by reasoning: it changes the type of the value, and `DEFAULT` is no expression.

**Test.** Four scripts of `DriverEquivalenceTest`.
