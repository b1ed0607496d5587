# A write through a `Blob` committed an undone value

**Found by** a model, testing the real system (fixes32/03).

**Symptom.** A local transaction read an undecided value and stored it with `Blob.setBytes`, its only write. It committed although the value was undone.

**Cause.** The write is no step, so the transaction counted as read-only.

**Fix.** `LocalTransaction.prepareDriverWrite` runs an empty write step first, so the commit validates the reads.

**Cost.** The validation of any local write. The transaction cannot be replayed, so a conflict fails it with 40001 instead of waiting.

**Test.** `ReplayedValueTest.writeOfALargeObjectValidatesTheReads`.
