# An oversized report stopped a resource's phase two

**Found by.** A model, testing the real system (protocol/10; stress/10 repeats it through PostgreSQL).

**Symptom.** 600 transactions of 900 branches roll back together. The batch is applied, and delivered again without end.

**Cause.** A batch was limited by its orders, while its report lists branches. A node closes a connection whose frame has over 500,000
fields.

**Fix.** `OrderSelection` ends a batch at 8,192 branches, or at 100,000 keys and marks, which also bounds the log entry that releases them.
A report lists at most 65,536 barriers. Record counts are one number per transaction, so deletions cannot exceed a frame either.

**Test.** `PhaseTwoTest#batchIsLimitedByItsBranches` (coordinator).
