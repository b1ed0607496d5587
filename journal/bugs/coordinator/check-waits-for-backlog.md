# A waiting check waited for the whole backlog

**Found by** a model that read the code. A test of the coordinator confirmed it.

**Symptom.** A local write or a read that waited for one undo timed out behind a long backlog.

**Cause.** Only the deadlock probes of a waiting acquire moved an order to the front.

**Fix.** A check does so for up to 16 of its blockers when it starts to wait. A blocker that rolls back later is moved by the retry.
A thread's poll for its own undo moves nothing: every undo has one, so the order would stay the same.

**Test.** `PhaseTwoTest.undoThatACheckWaitsForGoesFirst`.
