# The idle timeout discarded the report of a slow batch

**Found by.** A model, testing the real system (core2/02).

**Symptom.** A batch of over 30 s was repeated without an end, and its locks stayed.

**Cause.** No call is pending while a handler runs, so the client closed the connection, on which alone the report is valid.

**Fix.** A connection with an unreported batch is not idle.

**Test.** `PhaseTwoTest#connectionIsNotIdleWhileABatchIsApplied` (client).
