# A replaced leader's batch was applied

**Found by** a model that read the code (K59); another showed it with an instance that was paused with a batch in its socket buffer.

**Symptom.** After an election, the old leader's batch restored a row and started a cancel. No outcome changed.

**Cause.** Only the term in the database fenced a batch, and the new leader had not reached that database.

**Fix.** `PhaseTwoPoller` sends a `LeaderCheckRequest` for each batch, on the connection that delivered it. The leader answers after a quorum round, and only then does any handler get the batch.
That quorum shares a replica with the voters of every election, so no later leader existed when the batch arrived.

**Cost.** Two round trips per batch, without an fsync. An undo holds its locks that much longer. The round before the batch [was deleted later](../../decisions/coordinator/shorter-protocol.md).

**What is impossible.** Stopping an instance that pauses between its last check and its write or callback. It cannot tell that run from one without an election, so it acts in both. Only the target can
refuse, and an external system has no term, while a database learns one only through a running instance. The election would have to wait for the paused instance, which breaks the 2 s bound.
So a batch that was *received before* an election can be applied after it, including orders that wait for a try-confirm-cancel worker, until the new term is in the database.

**Tests.** The client's `PhaseTwoTest.batchThatArrivesAfterAnElectionIsNotApplied`, and the invariant `ReplacedLeaderConfirmsNothing`, which fails 11 of the first 200 seeds without the fix.
