# `lastval()` returned an event's number after an insert without a sequence

**Found by.** The model that wrote [the first fix](event-replaces-generated-key.md), and a model that tested it.

**Symptom.** On PostgreSQL, a connection inserted row 501, stored an event, inserted into a table without a sequence, and stored `lastval()`. That was 1, the event's number.

**Cause.** Any insert ended the refusal of `lastval()`.

**Fix.** The insert of events returns their numbers. After a later write, `LastValueGuard` reads `lastval()` before the application does, and refuses while it equals the last event's number. Both modes use it.
Comparing with the outbox's `currval` would need a privilege on the sequence, and would fail on a session that has stored no event.

**Test.** `EventKeyConformanceTest`: `insertWithoutASequenceDoesNotExposeTheNumberOfAnEvent` and `lastValueIsRefusedAfterSeveralEventsInEveryScope`.

**Cost.** One round trip for a `lastval()` that follows an event and a write on the same connection. PostgreSQL does not name the sequence, so a correct value that equals the event's number is refused too.
That repeats on a connection whose keys stay exactly one behind the outbox's numbers. `currval` and generated keys are not affected.
