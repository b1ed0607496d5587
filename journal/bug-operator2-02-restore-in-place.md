# A dump that was restored into the running server took writes

**Found by.** A model, testing the real system (operator2/02).

**Symptom.** 15 s after `pg_restore --clean` under an idle instance, a transfer spent the same balance again.

**Cause.** Only batches read the checkpoint, and an idle resource got none.

**Fix.** An idle resource gets a batch each second that only reads the server and the checkpoint. A failed one goes to each instance in
turn, and each then refuses writes. It costs an idle database about four short queries per second. A write can still pass until its instance
has had that batch, so the procedure still stops the instances first.

Reading the checkpoint in every transaction was rejected. It costs a round trip, takes InnoDB's snapshot, and is not exact either, because
an instance without batches does not know the latest checkpoint.

**Test.** `DatabaseIdentityTest#backupThatIsRestoredUnderAnIdleInstanceTakesNoWrite`.
