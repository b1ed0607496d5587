# One cancelled request made a busy database "unreachable"

**Found by** a model, testing the real system (core6/03).

**Symptom.** A request that waited for a busy pool was interrupted, and 19 of the next 20 global transactions failed with 08001.

**Cause.** The pool's exception counted as a lost connection. The probe then queued for the busy pool, and a probe of over 100 ms counts as an outage.

**Fix.** The failure of an interrupted thread is not recorded. Any thread's new connection or committed write also ends an assumed outage.

**Limit.** If a connection of a busy pool is really lost, branches still fail from 100 ms after the probe's start until one of those two happens. The pool does not tell why a borrow waits. bug-lost-connection-counts-as-outage.md narrows this.

**Test.** `SessionSourceTest.interruptedWaitForThePoolIsNoOutage` and `newConnectionOfAnotherCallerEndsTheOutage`.
