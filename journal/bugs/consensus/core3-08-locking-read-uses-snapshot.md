# A locking read returned an undone value from its snapshot

**Found by** a model, testing the real system.

**Symptom.** A payout of 60 committed after the payment was undone.

**Cause.** Tables outside `OF`, and `FOR KEY SHARE`, counted as locked.

**Fix.** They keep their read keys, and a stale `SKIP LOCKED` query runs again before it returns.

**Test.** `UndoneReadTest.lockingReadValidatesWhatItTakesFromItsSnapshot`.
