# A `SET LOCAL` reached the request's later local transactions

**Found by** a model, testing release 0.4.

**Symptom.** A later local transaction ran with the first one's tenant or role, and all deferred triggers with the last one's.

**Cause.** A local commit does not end the database transaction.

**Fix.** As in the SDK, the branch saves the previous value, and restores it at the local commit. Deferred triggers fire before the first setting and before the restoration. Both languages now also fire them before a setting that follows a lock.

**Tests.** `SessionConformanceTest#localSettingEndsWithItsTransaction`, `HiddenEffectTest#deferredTriggerGetsSettingsOfItsLocalTransaction`, and "deferred triggers do not get a later setting that follows a lock" in `conformance.test.ts`.

**Cost.** Two round trips for each such setting, and up to two catalog queries in a branch that has written.

**Open.** PostgreSQL cannot fire only some of a trigger's events, so earlier triggers get a setting that follows a write.

`HiddenEffectTest#deferredTriggerDoesNotGetSettingThatFollowsLaterWrite` is expected to fail. Firing the triggers at every local commit would fix it, but was not built: every writing local transaction would pay a round trip, and deferred constraints would no longer span the branch.
