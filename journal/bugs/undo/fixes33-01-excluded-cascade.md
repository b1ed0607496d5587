# A cascade between excluded entities needs the coordinator

**Found by** a model, testing the real system (fixes33/01).

**Symptom.** After a read of an ordinary table, such a save failed without a coordinator, or with 40001.

**Cause.** The fix of fixes31/04 validates the save of any entity that has a cascade.

**Still open.** That fix stays, because the older bug lost data. A walk over the cascade's targets should fix this one; there was no time for an attempt.

**Test.** `CachedEntityTest.cascadeBetweenExcludedEntitiesCausesNoValidation` is expected to fail.
