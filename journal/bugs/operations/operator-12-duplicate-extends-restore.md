# After an instance's pause, `restore` overwrote an unreported row

**Found by.** A model, testing the real system (operator/12).

**Symptom.** A paused instance ran its undo after another had parked it and a further row had changed. `restore` overwrote both rows.

**Cause.** Every delivery replaced the stored digest, and nothing tied it to the logged report.

**Fix.** A conflict is logged with a fingerprint of its rows, and `restore` carries that. The record stores only a random salt, once, which
keeps the fingerprint from revealing short values. A conflict that 0.2 has parked needs `retry` first.

A random report id stored beside the digest would be safe too, but a duplicate would then block a valid `restore`.

**Test.** `ConflictTest#lateDuplicateOfTheUndoDoesNotExtendRestore`.
