# Confirms that fail slowly delay another action's slow confirms

**Found by** a model, testing 3f47f5a1 on the real system (fixes24/04).

**Symptom.** An action with confirms of 1 s waits 7 s beside one whose confirms fail slowly. At c552c87f it waited 2 to 3 s.

**Cause,** by reading. Late successes enlarge the next batch, and the failing orders take a part of that space and of the workers.

**Not fixed,** and no fix was tried. Without the larger batches a backlog of slow confirms does not drain (core6/04), which is worse. It has no test.
