# One `Error` ended an instance's repeated cancels

**Found by** a model, reading the code.

**Symptom.** After an `Error`, such as a lack of heap, in the search for due cancels, the instance never searched again.

**Cause.** The periodic task caught only `RuntimeException`, and an executor does not repeat a task that has thrown.

**Fix.** It logs an `Error` too, like the workers.

**Test.** `PhaseTwoWorkersTest.searchForDueCancelsContinuesAfterAnError`.
