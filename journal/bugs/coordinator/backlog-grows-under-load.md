# A backlog grows while new branches saturate its database

**Found by** a model, testing release 0.4 on PostgreSQL and at full size.

**Symptom.** After an outage, the backlog grew by 2,200 commands per second without a failed batch. At full size it grew from 3.57 to 4.07 million.

**Cause.** Nothing slowed new branches, and pending undos kept every deletion out of the batches.

**Fix.** [The leader admits a fraction of the rate at which phase two finishes transactions](../../decisions/coordinator/backlog-admission.md), and deletions have a share of each batch.

**Cost.** During such a drain, the database's new transactions wait up to 1 s or get `BACKLOG_FULL`.

**Test.** `BacklogAdmissionTest`.
