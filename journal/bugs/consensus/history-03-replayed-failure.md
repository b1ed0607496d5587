# A replayed error was taken for a writing function

**Found by.** A model, testing the running system.

**Symptom.** After a handled duplicate key, a lock wait ended in 0A000.

**Cause.** The replay did not stop counting written rows after the repeated failure.

**Fix.** It stops, as the first run does.

**Test.** `SessionEquivalenceTest#replayRepeatsHandledError`.
