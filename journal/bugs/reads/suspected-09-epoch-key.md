# A TIMESTAMP key at the local epoch matched no row

**Found by** a model, reading the code, and then testing the real system.

**Symptom.** In the zone -05:00, a `DELETE` missed the key 1970-01-01 00:00:00.

**Cause.** The placeholder replaced that local time with the zero date.

**Fix.** It replaces the local form of Unix time 0.

**Test.** `MysqlCaptureTest.timestampKeyAtLocalEpochIsDeleted`.
