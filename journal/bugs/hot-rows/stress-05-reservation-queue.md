# Reservations blocked on a second row stalled the cluster

**Found by** a model that read the code and tested the real system (stress/05, protocol/11).

**Symptom.** A 3 s write lock in a flash sale, or 4,000 timeouts, stopped groups for up to two minutes.

**Cause.** Each release of the free row visited every reservation in its queue, and each visit scanned the queue again. Removal from a queue was linear too.

**Fix.** Queues are sorted sets, with writers apart from reservations. `GrantCandidates` never visits a waiter that another key blocks. Capping reservation queues was not needed.

**Test.** `LockTableTest.salesAndTimeoutsDoNotVisitReservationsBlockedOnAnotherKey`.
