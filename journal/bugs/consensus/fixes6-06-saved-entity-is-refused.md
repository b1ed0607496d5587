# An entity that is saved later is refused as lost

**Found** by a model, testing the real system (fixes6/06). A handler changed a detached entity, committed another write and then saved the entity.

**Cause.** `RequestEntities` refused the change at the first commit.

**Open.** 9c0351f9 deferred the refusal until the handler returned. That lost data (fixes10/01) and failed some startups (fixes10/06), which is worse than the refusal, so it was reverted.
An automatic merge was not built: it could overwrite the request's own copy, and would make the version of the application's later merge stale.

**Test.** `SuspensionTest.handlerMaySaveAnEntityAfterAnotherCommit` is expected to fail.
