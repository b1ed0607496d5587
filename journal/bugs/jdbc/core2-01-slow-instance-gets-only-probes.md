# Beside a broken instance, a slow one got only empty batches

**Found by.** A model, testing the real system (core2/01).

**Symptom.** With 100 ms of latency to the database and one instance that failed quickly, an undo was never applied.

**Cause.** A failure is followed by an empty batch. An instance that took over 250 ms for it moved behind the broken one, which got the
orders again.

**Fix.** The instance that completes the empty batch gets the repetition.

**Test.** `PhaseTwoTest#slowInstanceThatPassesTheProbeGetsTheFailedBatch` (coordinator).
