# An export of a busy table never succeeds

**Found by** a model that tested release 0.4.

**Symptom.** Beside eight writers that rolled back, a scan failed after 10 s.

**Cause.** Every run met an undone update.

**Fix.** [A pause of new writers](../../decisions/reads/busy-ranges.md).

**Test.** `WriterPauseTest`, `BusyTableLoadTest` and `BusyTableReadTest#exportEndsAlthoughEveryRunContainsAnUndoneUpdate`.

**Cost.** The writers of that table are paused for up to a fifth of the time.
