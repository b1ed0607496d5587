# A plain local read returns a write that is undone

**Found by** a model, reading the code.

**Symptom.** A cache, an outbox reader or a read-only request keeps 7 where the rollback restores 10. This is also what remains of K12 and K21.

**Cause.** A branch commits locally before the decision.

**Fix.** **None.** Attempt: run each local query through `StepRunner`, so that it waits for its writers. The test then passed on all four databases, but every read called the coordinator, and `finishedUndoDoesNotMakeItsThreadWaitForALaterHolder` failed. That contradicts the promise that local reads need no coordinator, and no design keeps both: cut off from it, a reader finds the same database state after a commit and after a rollback whose undo is pending. The new value is wrong in one case and the old one in the other. One parked undo would also fail every scan of its table. `FOR SHARE` gives a decided value.

**Test.** `ReadKnownIssueTest` is expected to fail.
