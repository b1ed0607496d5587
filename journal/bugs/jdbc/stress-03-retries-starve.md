# Blocked orders were retried only at the instance that could not apply them

**Found by.** A model, testing the real system (stress/03).

**Symptom.** With 40 payments per second, slow confirms, and one of two instances broken, the backlog grew linearly.

**Cause.** Batches alternated between the instances, and the retry backoff kept the retries out of each batch of the healthy one. Reading
showed a second cause: a blocked order lost its share of the batch size, so at most the window's 16 were retried per batch.

**Fix.** Batches with retries have their own rotation, and stay with an instance that applies all of them. While another instance polls, an
order counts as a new arrival the first four times that it is blocked. That costs up to four prompt retries per order when every instance is
blocked.

Rotating by any blocked report fails on paper: a healthy instance also reports its slow callbacks as blocked, which restores the old cycle.

**Test.** `PhaseTwoTest#slowInstanceDrainsSteadyLoadBesideInstancesThatBlockEveryOrder` (coordinator).
