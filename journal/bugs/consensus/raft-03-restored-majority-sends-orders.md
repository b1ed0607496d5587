# A restored majority undid a commit, and a wrong term halted a group

Found by models, testing: raft/03 and K38.

**Symptom.** Volume snapshots of all nodes were restored. The group undid a committed branch although both databases had seen a later term. Conversely, `witnessTerm(1000)` halted an intact group for good.

**Cause.** A term and an index were taken as proof. They prove too little, because a restored group reaches the same numbers again, and too much, because anybody can send them.

**Fix.**

- Each leader logs a random term id, and signs (term, id, index) with a key from the log. Only a signed position that the log excludes halts the group. Any other unknown position refuses its sender.
  A key in the log needs no setting, and every snapshot after the first election has it.
- Each leader logs its first index in every binding, unless one is still there, and sends no order until a claim shows a checkpoint below it. The bound is removed through the log before the next checkpoint is issued,
  so an intact group never exceeds it, and a restored one cannot outgrow it. This needs no signature, since it stops only that resource, and no new column.

**Costs.** One HMAC per turn of a leader and 18 bytes per reply frame. After an election, phase two starts one empty batch, one claim and one commit later.

**Repeated ids.** Until a witness connected, the group issued the ids that followed the snapshot again. Each leader now logs its wall time, and its ids start at 256 times that. The factor is a quarter of a forced recovery's,
so a fast clock does not put ids ahead of a later recovery. The gap of 2^24 per term had to go: it is worth 65 s of that clock, so a few elections would have hidden the clock.
A random gap was rejected by reasoning: within the 52 bits of a sequence it collides in about 1 of 200 restores that lose an hour. Tests: `UniqueIdTest`, `WitnessedPositionTest.restoredGroupWithoutWitnessReissuesNoId`.

**What remains, and why no fix exists.** Take a snapshot of all nodes while a transaction with branches in databases A and B is undecided. In run 1 all nodes then lose power. In run 2 the transaction commits, only its client
learns that, the client exits, and the snapshot is restored. Every disk and database is identical in both runs, so the group acts alike. Promise 3 requires a rollback in run 1. Therefore it rolls back in run 2.
A detection needs state outside the restored volumes, which is what the witnesses are.

**Tests.** `WitnessedPositionTest`, `DatabaseBindingTest.restoredLogSendsNoOrderToDatabaseWithLaterCheckpoint`, `WireFuzzTest.survivesArbitraryTermsAndIndexes`.
