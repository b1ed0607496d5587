# A callback's change of an entity followed another request

**Found** by a model, reading the code. A future's callback loaded an account in the completing thread's session, and its change committed with that thread's transaction.

**Cause.** An assignment to a managed entity causes no event, and the callback has left the stack at the flush.

**Fix.** **Partial.** `StageLoadVerifier` records the state of each entity that a callback looks up or loads, and refuses the flush if it has changed. Refusing the load itself would break callbacks that only read.
An entity that the callback gets as the future's value, or from a query when the session already has it, causes no event either.

**Test.** `SuspensionTest.callbackDoesNotChangeAnEntityOfTheCompletingThread`. `callbackDoesNotChangeAnEntityThatItGetsFromTheFuture` is expected to fail.

**Cost.** One inspection of the stack for each lookup and each query in a scope. The completing thread's own later change of such an entity is refused too.

**Open.** A model, testing the fix, found that the flush also fails if the callback only reads the entity, and the completing thread changes it afterwards. No event marks a callback's end. Exempting entities that the session had already loaded would let a callback's change commit silently again, so the refusal stays. `completingThreadMayChangeAnEntityThatACallbackHasRead` is expected to fail.

A lookup of the entity outside the callback does mark its end. If the entity is unchanged then, its check is removed; `completingThreadMayChangeAnEntityThatItLooksUpAfterACallback` and `lookupAfterACallbackDoesNotAcceptItsChange` test that.
Without that lookup, `find; complete { find; change }; flush` and `find; complete { find }; change; flush` give Hibernate the same events and the same state. Giving the callback a copy would separate them, but would silently break comparisons by identity, so it was not built.
