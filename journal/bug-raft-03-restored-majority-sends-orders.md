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

**What remains.** A block-level restore gives the nodes the same input as a restart. Until a witness connects, the group issues the ids that followed the snapshot again. They get no branch in a database with a later checkpoint
once an instance has claimed it. `WitnessedPositionTest.restoredGroupWithoutWitnessReissuesNoId` is expected to fail. Not tried: each leader could log a minimum id from
its wall clock, but one fast clock would then put the ids ahead of the point at which a forced recovery restarts them.

**Tests.** `WitnessedPositionTest`, `DatabaseBindingTest.restoredLogSendsNoOrderToDatabaseWithLaterCheckpoint`, `WireFuzzTest.survivesArbitraryTermsAndIndexes`.
