# A rewritten batch was refused or got other ids

**Found by** a model, testing the real system.

**Symptom.** After `SET auto_increment_increment`, or with the id `'0'`, a branch got 0A000.

**Cause.** Connector/J derives the keys of a rewritten statement with the increment from the time of connecting, and only a `Long` counted as zero.

**Fix.** The capture derives the keys with the session's increment, in two more round trips, and recognizes every spelling of zero.

**Test.** `MysqlCaptureTest.rewrittenBatchFollowsIncrementAndGeneratesKeysForZero`.
