# During an outage, a later query could see half of a transaction

**Found by.** The model that added [predicted reads](../../decisions/reads/predicted-reads.md), by reading. The test reproduced it.

**Symptom.** A REPEATABLE READ snapshot has a writer's first branch. One query waits for that writer, and returns its price. The coordinator then stops answering, and the next query misses the purchase of the writer's second branch.

**Cause.** The scan of the undo records in the snapshot matched only the keys of that query. The coordinator also matches those of the earlier ones.

**Fix.** The scan matches the keys that earlier checks of the snapshot have sent. It omits the debits that those queries did not wait for.

**Test.** `SnapshotBoundTest#scanDuringAnOutageRejectsASnapshotWithoutTheLaterBranchOfAnEarlierResult`.

**Cost.** Such a query waits for the coordinator even if that writer had only one branch, provided that its record is in the snapshot.
