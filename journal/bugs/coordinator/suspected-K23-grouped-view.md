# FOR UPDATE on a grouped view was neither locked nor refused

**Found by** a model, reading the code, and then testing the real system.

**Symptom.** An update between the read and the write was lost, as on the bare databases.

**Cause.** Such a view had no sources to lock.

**Fix.** A global transaction refuses it. The databases take no row locks there, so a global lock could not exclude local writers.

**Test.** `LockCoverageTest.lockingReadOfGroupedViewIsRefused`.
