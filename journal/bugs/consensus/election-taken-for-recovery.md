# An election after a forced recovery hid a restored log

**Found by** a model, with the simulator's new recovery trial: 5 of 1,500 seeds. Another model had named it as a lead.

**Symptom.** A group that was restored from volume snapshots sent undos to a database that had seen a later state.

**Cause.** The index jumped whenever the term reached a multiple of 256. That moved the recovery index, below which every checkpoint is accepted, and the first index of the term, above every witnessed one.

**Fix.** The index jumps only if the term rises by 256 or more from one entry to the next. The first 12 failures of the trial were its own: it restored files over newer ones. The manual now says to restore into empty directories.

**Test.** `DatabaseBindingTest.electionIsNeverTakenForAForcedRecovery`; `RestoredLogSendsNoOrder` in `RecoveryTrial`.
