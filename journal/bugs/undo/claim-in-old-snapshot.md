# A claim inside an old snapshot refused the right database

**Found by** a model, when `DatabaseFailureTest.branchThatHoldsAConnectionDoesNotProbeForAnother` failed once in three whole test runs.

**Symptom.** A transaction ran a query and then a write. The write failed with `WRONG_DATABASE`, because the database seemed to have an older checkpoint than the coordinator knew.

**Cause.** The write made `DatabaseGuard` claim the database on the transaction's connection, and both the claim and its repetition read the checkpoint in the query's snapshot.
The outage in that test was irrelevant: its proxy returns a new object from each `unwrap`, so every write claims. In production, the first write after a restart or on a new address does. All four products showed it.

**Fix.** A refusal in a transaction that may have an old snapshot is inconclusive. The write rolls back, claims outside the transaction and replays. Where no replay is possible, or in prepared mode, it fails with 40001.
The guard still forgets the server, so that a wrong one serves no query meanwhile. Reading the checkpoint on another connection was rejected, because that one may reach another server, and the pool may be exhausted.

**Test.** `OldSnapshotClaimTest`. `DatabaseFailureTest` no longer waits for the earlier phase two.

**Cost.** One more claim and a replay after such a refusal.
