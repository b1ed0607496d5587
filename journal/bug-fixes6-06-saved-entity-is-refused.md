# An entity that is saved later is refused as lost

**Found** by a model, testing the real system (fixes6/06). A handler changed a detached entity, committed another write and then saved the entity.

**Cause.** `RequestEntities` refused the change at the first commit.

**Fix.** A change that precedes the local transaction is verified when the handler method returns, or at the next global commit if that comes first. A change within the transaction still rolls it back. So does any change if the handler has the response as a parameter, or is no handler method.
The cost: if the entity is never saved, the request fails after its other local commits, and if the handler throws, only its own exception is reported.
An automatic merge was not built: it could overwrite the request's own copy, and would make the version of the application's later merge stale.

**Test.** `SuspensionTest.handlerMaySaveAnEntityAfterAnotherCommit`
