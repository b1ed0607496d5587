# `recover resolve` undid a commit whose order was pending

**Found by.** A model, testing the real system (operator/13).

**Symptom.** After an outage longer than the outcome retention, a committed transaction was listed as `EXPIRED`, and `rollback` was
accepted.

**Cause.** An inspection saw only participations with locks, and the command used only the home group's outcome.

**Fix.** An inspection includes the queued commits, as `CLEANING_UP`, and each order's outcome. The command uses the order of any resource
once the home group has forgotten the outcome. It costs the leader one scan of those queues per request.

**Test.** `PhaseTwoTest#commitIsShownUntilItsRecordsAreDeleted` (coordinator).
