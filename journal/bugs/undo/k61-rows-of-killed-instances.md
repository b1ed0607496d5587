# Rows of killed instances accumulate, and deleting them by age was unsafe

**Found by.** A model, reading the code (K61); another saw the rows after a fault run, and a third objected to the first fix.

**Symptom.** Barriers stayed if no instance lived for two hours. The first fix dated them by the database's clock alone, so a clock 30 days
ahead deleted the barrier of a paused branch. The older two-hour rule failed likewise if the clock stepped back.

**Fix.** `BarrierExpiry`, `BarrierDates` and the deadline in the undo insert are deleted. Only a branch's vote ends its barrier.
The cost is that barriers of killed instances now always stay, one small row per open branch, until an operator deletes them.

**Still open.** Without a fence, no deletion is safe: up to it, a run with a dead instance is identical to one with a paused instance.
For barriers a fence without clocks exists, namely a generation row that each branch share-locks until its commit (`journal/decisions/coordinator/barrier-deletion.md`
has its cost). It was designed and not built: an idle instance must learn the generation before its first lock request, when it has no
connection. For a `RUNNING` try no fence exists, because the instance may be paused just before the remote call.

**Test.** `BarrierRetentionTest`. Expected to fail: `UndoKnownIssueTest#barrierOfKilledInstanceIsDeleted` and
`KnownIssueTest#recordOfAnInstanceThatDiedInItsTryIsDeleted`.
