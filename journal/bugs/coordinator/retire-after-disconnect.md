# `resources retire` removed a resource whose client was reconnecting

**Found by** a model, reading [the fix for elections](../consensus/retire-after-election.md).

**Symptom.** Between a dropped connection and its replacement, the command retired a resource whose service was running.

**Cause.** The wait of 3 s started only with a leader's term.

**Fix.** It also starts when a connection of the resource closes, so the command takes up to 3 s longer after a service has stopped. A client that is cut
off for longer cannot be told from a stopped one. `requestInProgressDoesNotOutliveItsRetiredResource` now lets that time pass.

**Test.** `DatabaseBindingTest.resourceIsNotRetiredBeforeADisconnectedClientCanReconnect`.
