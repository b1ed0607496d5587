# A cancel that had only failed counted as applied

**Found by.** A model, testing the real system (stress/04).

**Symptom.** A transaction timed out in its second try, whose cancels failed. When the try returned, the first branch was cancelled and the
backlog became 0.

**Cause.** An order skipped every record with a scheduled repetition. The end of a try schedules one if a cancel was merely claimed.

**Fix.** An order skips a record only if a cancel has succeeded since its try state last changed. An instance that lacks an action no longer
takes the lease of its repeated cancels.

**Test.** `TccParticipantTest#cancelThatHasOnlyFailedDelaysTheEarlierBranchAfterItsTryReturns`.
