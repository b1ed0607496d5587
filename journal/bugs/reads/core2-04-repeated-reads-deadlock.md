# A failover turned waiting reads into a deadlock

**Found by** a model that tested the real system (core2/04).

**Symptom.** Of two transactions whose waits had no cycle, one became a deadlock victim after the leader stopped.

**Cause.** The repeated request took its dependencies from the holders at its second arrival.

**Fix.** The leader reports the index of the first arrival, and the client repeats it. The report follows a quorum round: a replaced leader's index could precede a grant that the read has seen.
Every replica records the index of each open grant. A repeated wait still registers for all holders. It ignores the undos of later ones, which a model showed to fail the read (fixes4/03). Its probes skip them, and a scan every 50 ms ends it once only those remain.

**Cost.** 32 bytes per open participation and 40 per grant, one quorum round per waiting read, and up to 50 ms per repeated one.

**Limit.** The wait covers all holders, as before, if the leader fails before its report arrives, or its successor knows the grants only from a snapshot. Without the report, no process knows the order.

**An undo before the repetition** made the read stale, because the undo history has no grant indexes. Each resource now keeps its latest 32 KiB of undone participations with their grants, about 200 small ones.
A repeated read that the history finds stale is checked again against the keys that were granted by its first arrival. If the recent undos do not reach back to its position, it stays stale.
`RepeatedRequestTest.laterWriterThatIsUndone*` shows it, and `earlierWriterThatIsUndone*` and `confirmBeforeTheRepetition*` the reads that must stay stale.

**Tests.** `RepeatedRequestTest.waitingReadIgnoresHoldersAfterItsFirstArrival`, `waitingCheckIgnoresOnlyHoldersThatAreKnownToBeLater` and `BranchTest.repeatedAcquireNamesItsFirstArrival`.
Three tests of `RepeatedRequestTest` are expected to fail, one for each limit. Each needs a history that no process has: an order that was never reported, or undos beyond any fixed bound of memory.
Snapshots could carry the bounded part. That was not tried: it would make advisory state part of the format, to spare a retry.

A later review left the three as they are, by argument and without an implementation:

- **No report of the first arrival.** Take two runs in which the second holder's grant precedes the read's snapshot, or follows its first arrival. The client's request and the new leader's log are the same in both, and the read depends on that holder in the first. So it must wait in both.
- **Hundreds of undos.** For the evicted undos, a leader could keep only the earliest grant index of each, without keys. That would pass the test, whose undos are all of later holders. Under load one of hundreds is of an earlier holder, which would make the read stale as now.
- **A new snapshot.** Every position before a snapshot is stale, repeated or not. Avoiding that needs the undo history, the history of V11 and the grant indexes in the snapshot's format.
