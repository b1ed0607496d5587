# A nested listener gets the outer event's id

**Found by** a model, testing the real system. A listener that ignores duplicates by `getEventId()` dropped 10 of 15 events that a stored event's listener had published.

**Cause.** The id was a thread-local value for the whole delivery.

**Fix.** `getEventId()` returns null if the stack has the dispatch of another event above the delivery. Hiding the value in the starter's own listener class would miss `@EventListener` methods and programmatic listeners.

**Test.** `EventTransactionTest.nestedListenerDoesNotGetTheIdOfTheStoredEvent`.

**Cost.** A walk over the listener's frames for each call of `getEventId()`.
