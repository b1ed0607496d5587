# A restart of the leader erased the alert for a lost commit

**Found by.** A model, testing the real system (operator2/06).

**Symptom.** The leader detected a lost commit and restarted before the next scrape. No alert fired.

**Cause.** The loss was only a counter in the leader's memory.

**Fix.** The logged report includes it, and the resource keeps the group time of its latest loss. Any leader exports that for an hour, and
the alert uses it.

**Test.** `PhaseTwoTest#lossIsShownForAnHourAlsoAfterARestart` (coordinator).
