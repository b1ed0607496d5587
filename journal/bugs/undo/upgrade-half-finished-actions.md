# Half-finished actions of release 0.1 are parked as lost

**Found by** a model, with the new test of archived data.

**Symptom.** After the upgrade the remaining confirm or cancel ran, and then the order was parked for a missing record.

**Cause.** Release 0.1 deleted the record of each finished action. Cancels run last to first, so such a store is identical to one that lost its last commit.

**Fix.** None in the code: no store can tell the two apart, and a missed loss is worse than a false report. Nothing is lost. The changelog has the step, `keep`.

**Test.** `ReleaseDataTest`, which follows that step.
