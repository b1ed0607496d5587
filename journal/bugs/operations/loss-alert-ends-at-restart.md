# A restart of a majority ended the alert for a lost commit

**Found by** a model, reading the code.

**Symptom.** `QuorateUndoRecordMissing` stopped before its hour.

**Cause.** Group time jumps by 2^32 ms after such a restart.

**Fix.** The time of the loss moves with the jump.

**Test.** `PhaseTwoTest.lossIsShownForAnHourAlsoAfterARestart`.
