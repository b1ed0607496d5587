# Events without any listener are not reported

**Found by** a model, testing the real system. After the last listener was removed, 5 of 5 events stayed stored, without a warning.

**Cause.** Only an opened outbox was checked, and a service without a listener opens none. The broker's destination was skipped.

**Fix.** `UnclaimedEvents` checks every wrapped database that has the table, at the start and every 10 minutes, on a thread of its own.

**Test.** `UnclaimedEventTest`.

**Cost.** One catalog lookup for each database at startup. With an outbox, one count of its table every 10 minutes for each instance.
