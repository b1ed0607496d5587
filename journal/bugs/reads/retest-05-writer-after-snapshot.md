# A writer that began after the snapshot fails a later query or a debit

**Found by** a model that tested the fix of [half a transaction](shop-01-half-of-a-transaction.md).

**Symptom.** Under REPEATABLE READ, a transaction read a product, a checkout with several branches began and committed, and the transaction's query of the orders failed with 40001. So did a debit after a query of two products that another checkout had debited in two branches. Release 0.4 passed both.

**Cause.** A read had only a lower bound of its snapshot, and the history had only the index of each commit.

**Fix.** A grant is applied before its write, so the log index in the reply to a query's check bounds the grants that the query has seen. Later validations of that run send it as `Read.max_grant_index`, and so do later queries of the same REPEATABLE READ snapshot. `RecentCommits` keeps each commit's first grant index. The leader consults it only for a read that would otherwise be stale, and keeps that verdict if it has evicted the commits. A grant from before a replica's snapshot counts as older than every bound.

| Option | Verdict |
|---|---|
| The position as the bound, or the writer's last grant | The model has a counterexample for each |
| The client's latest position after the check | A frame of a replaced leader can lower it, so the bound comes from the reply's own frame |
| One bound in the wrapper's `Snapshot` | Locking reads share that object and see later writes. InnoDB also takes no snapshot for some queries |
| The first grant index in each key's entry | The next commit of a busy key overwrites it |

**Test.** `SnapshotBoundTest`, `MultiBranchReadTest#writerCountsOnlyFromItsFirstGrant`, and the model in `verification/read-model`.

**Cost.** No request and no wait. Each replica keeps up to 0.9 MB of commits per resource, within the existing limit of the history, so its other keys are evicted up to a sixth earlier with one busy resource. A stale read with a bound scans up to 5,500 commits.

## Overlapping writers

The first guess was that later writers caused the failures under load. They explain only a part: a page still failed 11 of 19 times beside 16 checkout threads, because its snapshot nearly always overlaps a writer. On InnoDB, an empty or aggregate first query also set no bound.
[Predicted reads](../../decisions/reads/predicted-reads.md) fixes both. The tests are `SnapshotBoundTest#onlyTheFirstPageFailsBesideOverlappingWriters`, `#laterQueryReturnsTheSnapshotOfAnAggregate` and `#laterQueryIgnoresALaterWriterThatIsUndone`.
