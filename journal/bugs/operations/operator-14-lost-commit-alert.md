# Lost commits were reported falsely, or not at all

**Found by.** Models, testing the real system (operator/14, history/04) and reading the journal (K7).

**Symptom.** A lossless failover or a restart of a database raised `QuorateUndoRecordMissing`. A real loss went unreported after a leader
change, or if its batch also retried a blocked order.

**Cause.** One statement deleted and counted a commit's records, so the count was valid only in a first delivery. Whether a delivery was the
first, and the expected count, were guesses in the leader's memory.

**Fix.** A commit enters a replicated verification queue with its record count. One batch counts the records and changes nothing. Logging
that report moves the commit to the cleanup queue. Every delivery therefore finds the same records, and all tracking of first deliveries is
deleted. It costs one query per 512 commits, 8 bytes per pending commit, and at low load a second batch. Clients of 0.2 ignore
verifications.

Rejected by reasoning: turning a committed record into a barrier doubles the writes of every commit, and a position stored with the deletion
is a row that a paused instance would hold.

**Test.** `PhaseTwoTest#commitIsVerifiedByEveryLeaderUntilAReportIsLoggedAndDeletedOnlyThen`,
`DatabaseBindingTest#unreportedVerificationIsRepeatedOnTheServerThatTakesOver`.
