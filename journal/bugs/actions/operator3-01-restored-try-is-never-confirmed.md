# The confirm of a try whose result a restore had lost failed without an end

**Found by** a model, testing the real system. The order was not parked, and no command could end it.

**Cause.** A `RUNNING` record counted as present, although its confirm needs the result.

**Fix.** The other branches are confirmed, and the order is parked with the idempotency keys; `keep` ends it. Without an order, `recover resolve commit`
makes the others due and exits with an error that names the remaining step, and `discard` then leaves the due confirms.

**Test.** `TccParticipantTest#confirmOfLostTryResultIsParkedAndKeepEndsIt` and `#operatorConfirmsTheBranchesBesideALostTryResult`.
