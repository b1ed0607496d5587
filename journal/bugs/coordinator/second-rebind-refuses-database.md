# A second rebind in one term made the group refuse its database

**Found by** a model, reading the code.

**Symptom.** After two `rebind` commands under one leader, the next claim was refused as ahead of the log.

**Cause.** The rebind reset the offset of checkpoints, but the leader continued from the last one that it had issued.

**Fix.** A rebind keeps the offset.

**Test.** `DatabaseBindingTest.secondRebindInOneTermIssuesNoCheckpointAheadOfTheLog`.
