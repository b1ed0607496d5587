# A statement waits only if an undo could change its result

Status: current.

This supersedes the policy of `journal/bugs/reads/K69-count-precedes-its-lock.md` and the row "When marks are sent" of `journal/decisions/reads/read-validation-in-the-wrapper.md`. The guarantees of both stay.

**Problem.** The reference checkout waited 16 times for the coordinator. After K69, every insert asked for its locks before it returned (five waits), and each branch sent its marks
in a request of their own (three waits). A wait is one replicated, synced entry: 0.86 ms at the floor of the test machine, and 3.6 ms in release 0.3.

**Roofline.** A branch needs one grant before its local commit. A result that an undo could change needs a grant before it returns: the three guarded stock updates and the locking
read of the wallet. The last stock update can carry its branch's marks. With the commit, that is 1 + 3 + 2 + 1 = 7 waits.

## Inserts

The count of a plain insert depends on other transactions only through its unique keys and its parents. So its locks wait for the commit's request if each is *private*:

| Lock | Private if |
|---|---|
| A key | It contains a value that the counter has generated, and no trigger assigns that column. Or it contains a whole foreign key whose parent this transaction has inserted, because any writer of such a child reserves that parent |
| The reservation of a parent | The transaction has inserted the parent, or holds its row's write lock |

This is policy. The commit still requests every lock, so a wrong prediction costs a replay. That happens if a counter is behind an explicit key that an undecided transaction has deleted.
A key that the application supplies, such as a UUID, is not private: the wrapper cannot know that it is new.

## Marks

Early marks can deadlock two writers that then scan each other's table, where late marks let one of them commit first. They also make readers wait for a branch that has not committed locally.

| Option | Verdict |
|---|---|
| Always early | Each pair of such writers deadlocks |
| Early, until a query has followed the statement | The first executions after each start deadlock |
| **Early once the statement has been the last write of a commit, until a read of marks follows it** | Chosen. Marks are early only where that saves a wait. Its own branch's reads can deadlock only until the first such read; `journal/testing/testing-waits.md` has another deadlock |
| Forget the read after a minute | The deadlocks would return every minute |

A rejected guard (`quantity >= ?` with the count 0) reads one index value. Counting that as a read of marks would let the first sold-out item cost every later checkout a wait, so it is exempt.

**Wrong guesses.** The state first belonged to a plan, which a refresh of the catalog replaces. And on PostgreSQL another step wraps each write, so nothing was learned there.

## Locking reads on MariaDB and MySQL

TPC-C's New-Order waited 14 times on PostgreSQL and 25 times on MySQL. Under REPEATABLE READ, a read counted as valid only if its lock preceded the transaction's snapshot, so
each `FOR UPDATE` after the first query needed a check as well. InnoDB's locking read ignores that snapshot, so a lock that precedes the query now validates it.

## Results

`scripts/bench-checkout --parts counts` counted these waits, without a violation. The machine had a load average of 40 to 130 on 32 cores, so it gave no usable latency.

| Change | Waits of a checkout |
|---|---|
| Before | 16 |
| This entry (6) and `journal/decisions/coordinator/header-verification.md` (2), measured together | 8.0 |
| And `journal/decisions/coordinator/deferred-begin.md` | 7.01 |

The workloads of `quorate bench` gain little. Their initiator has no database and their services verify no header. A branch there already sent one request, except for a batch on
PostgreSQL or MariaDB, which sent two.

**What remains.** New-Order keeps 14 waits: 11 locking reads, an insert with an explicit key, the local commit and the global one. At the floor they take 13 ms, against
2.5 to 3 ms of bare SQL on PostgreSQL, so a ratio of 4.5 is out of reach there while each statement's grant is synced. These two options were not built:

| Option | Verdict |
|---|---|
| A statement sends an unlogged check, and the commit takes the lock | The result is decided, but a writer that locks first can take the row in between. That costs commits, as provisional results do, for a smaller gain |
| The leader answers a statement after a quorum round, and again after the sync; only the commit waits for the second answer | It saves the fsync of four of the checkout's seven waits, and costs commits only in a failover. It needs a view of the unapplied acquires, and more messages |

**Do the tests find the model's counterexamples?** Deferring every insert fails the three `StatementWaitTest` cases with an undecided row (K69). A commit without the private locks fails
`commitWaitsForTheLockOfGeneratedKey`. Marks that are always early deadlock `writersThatScanTheirTableDoNotDeadlock`.

**Tests.** `StatementWaitTest`, `DeferredLockTest`, `CheckoutWaitTest`.
