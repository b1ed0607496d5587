# A keyless undo on MySQL deleted the wrong one of two JSON rows

**Found by** a model, testing the real system.

**Symptom.** The undo of an inserted `[1.5]` deleted an older row in which 1.5 was a decimal.

**Cause.** The deletion compared only the text of the documents.

**Fix.** Among rows with equal text it prefers one with the recorded types.

**Test.** `KeylessJsonTest`.
