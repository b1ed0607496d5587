# Default queries return undone writes

**Found by** a model that tested release 0.4.

**Symptom.** Sums, views, unions and ranges reflected writes that were undone later.

**Cause.** They were provisional by design.

**Fix.** A table without a known lookup counts as a whole; see [the decision](../../decisions/reads/decided-reads.md#release-05-reverses-the-provisional-default). Debits stay provisional.

**Test.** `DecidedReadTest#reportsAndAbsenceFromARangeAreDecided` and `CommittedStateTest`.

**Cost.** Such a query waits for every writer of its table.
