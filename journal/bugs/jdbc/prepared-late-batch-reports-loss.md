# A paused instance reported a committed branch as lost

**Found by** a model, testing release 0.4.

**Symptom.** After a pause of 4 s, an instance logged that a transaction awaits an operator, although another instance had committed it.

**Cause.** The other instance had also deleted the witness.

**Fix.** That deletion follows a later checkpoint. So a batch whose checkpoint is superseded reports the command as blocked.

**Tests.** `PreparedPhaseTwoTest#repeatedBatchReportsNoLossAfterWitnessIsDeleted`.
