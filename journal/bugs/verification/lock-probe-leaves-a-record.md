# The black-box check counted the record of its own lock probe

**Found by** a model, in a CI run.

**Symptom.** `local-5 has 1 undo records`. The record had the hashes of all 2,000 rows of the last database.

**Cause.** A branch that only locks rows now commits an undo record, and the recorder exited directly after its last probe, before that record's phase two.

**Fix.** The recorder waits for the probes' records, but only if no other record was left before them. The checker is unchanged.

**Test.** Both runs of `verification/black-box-check/run-locally`.
