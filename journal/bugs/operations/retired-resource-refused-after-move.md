# A resource that was moved and retired refused its own database

**Found by** a model that tested the real system. The service's next start failed with `WRONG_DATABASE`.

**Cause.** A resource without a binding refuses a database of an earlier epoch, because a repeated move has no binding. A retirement removes the binding too, and keeps the epoch.

**Fix.** From format version 5, the resource's location records the retirement, which frees the name for any database.

**Test.** `ResourceMoveTest.resourceThatIsRetiredAfterAMoveAcceptsItsDatabase`

**Cost.** None.
