# `recover resolve` could not apply a slow undo

**Found by.** A model, testing the real system (operator6/03).

**Symptom.** If one statement took over 5 s, each attempt failed with "This connection has been closed."

**Cause.** Phase two starts with a network timeout of 5 s and doubles it for the next batch. The command makes one attempt.

**Fix.** The command keeps the timeout of its URL.

**Test.** `OperatorRepairTest#rollbackOutlastsTheNetworkTimeoutOfPhaseTwo`.
