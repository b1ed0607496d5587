# Pacing phase two

**Problem.** A new leader, or a database that comes back, faces up to millions of orders. Seata scans every session each
second and sends one request per branch. The database must also keep serving new branches within 100 ms.

**Decision.** Instances long-poll, and the one leader of the resource decides the size and the time of every batch.

- *Size by latency alone* (additive increase, multiplicative decrease) was the first sketch. It fails on paper: when the
  machine is busy, even the smallest batch is slow, so the size falls below the arrival rate and the backlog grows
  without end. A batch therefore always covers what arrived since the last one, and only the extra credit for the backlog
  follows latency.
- *One queue* would put an undo that a buyer waits for behind millions of deletions. Undos and confirms go first, and the
  deadlock probe, which finds a waiter's blockers anyway, moves those that block somebody to the front.
- *Round robin over instances* lets one instance with a broken pool fail every n-th batch and reset the credit. The
  leader stays with the last instance that succeeded.
- *A quorum round when the poll arrives* would satisfy R8 and save half a round per undo, but a poll can be minutes old.
  The round is made just before each batch leaves.
- The order of delivery is leader state, rebuilt from one array copy of the pending ids. Replicating it would need a
  linked map of millions of entries on every replica.

**The target was absolute at first:** the credit grew while a batch took under 20 ms. Between machines even an empty batch
takes longer, so the credit stayed at its minimum, and a backlog of 3.6 million fell by only 0.3 million in 200 s under
load. The target now applies to the latency above that of batches without credit.

A backlog now starts slowly; see `latency-tail.md`. The measured drains are in `docs/performance.md`.
