# One acquire per branch

Status: partly superseded by [A shorter protocol](shorter-protocol.md).

The overlapped acquire of the last section is superseded by [covered branches](shorter-protocol.md).

**Problem.** An ORM checkout waited for the coordinator 14 times in a new user's trial, and the reference checkout 16 times once marks needed a
round before each local commit. Every generated key and every statement was a consensus round, and a write by a unique key
also made a preliminary read. Four branches need six waits.

**Decision.** The request that carries the marks also carries the locks. That is safe for the reason that it always was for unpredicted
keys: the undo of a row needs the database lock that the branch holds, so a grant proves that the row held no undecided write. Rows that
were *not* found are covered by read validation. A request comes earlier only where a replay would probably contradict the application:

- a write lock that the parameters determine and the transaction does not hold yet (added after the measurements, see below);
- a count of 0, an error, returned values, or a predicate that is not a unique key;
- before a query that follows an update, and for a locking read;
- a row that had a conflict in the last second, named by the statement's read keys, so that no preliminary read is needed to recognize it;
- a table with a reservable column, and SQLite: there a database lock that is held through a round limits the rate to one per round.

## Measurements

The reference checkout's statements in plain JDBC on three PostgreSQL databases, 40/s open loop, 3% rollbacks, three coordinator nodes in the same
process, a round trip of 1 ms to them and to the databases. The 32 cores were shared, at a load average of 25 to 70, so **the counts are exact
and the times are not**; the third round of times shows it. Every audit passed. Commit 1ed39c5 has all four variants.

| Variant | Waits | p50 in ms, three alternating rounds, hottest key 1% |
|---|---|---|
| Lock before each statement | 18.0 | 196, 251, 1,648 |
| The acquire overlaps its statement | 18.1 requests | 180, 187, 543 |
| **One acquire per branch** | 7.04 | 135, 139, 239 |
| The locking read is deferred too | 6.04 | 207, 199, 152 |

With 16% of the accesses on one key, on loopback, two rounds of about 400 checkouts:

| Variant | Waits | Refused by a full lock queue | Failed replay |
|---|---|---|---|
| Lock before each statement | 15.9, 18.1 | 104, 0 | 0, 0 |
| **One acquire per branch** | 7.3, 7.5 | 32, 0 | 0, 0 |
| The locking read is deferred too, also on contended rows | 6.5, 6.5 | 11, 23 | 0, 3 |

`scripts/bench-checkout` went from 16 waits to 7.

Overlap hides a round only where the key is known beforehand, which excludes every insert of this checkout, and it saves no log entry.
Deferring `SELECT ... FOR UPDATE` reaches six waits, but returns undecided values from the one statement that applications use to avoid them;
it was rejected for that, not for its speed.

## What it costs

- A guarded debit by a secondary key that passes only because of an undecided write gets 40001 at the commit if that write is undone. It used to wait and count 0.
- A branch holds its connection through one round, and can delay another transaction's undo until its own commit.
- A contended row, or one named by its primary key, in an explicit transaction takes two rounds, the lock and then the marks.

## Wrong guesses

The first version deferred writes by primary key too, and failed safety check 3: the audit's trigger saw an `UPDATE` run before the holder's
commit request, although it committed locally after it. Those writes are lock-first again, and the check is unchanged. A write by a secondary key
still runs early, which the benchmark's workloads do not contain. The oracle test also failed, for 4 of 36 seeds, on a count that a branch received
before it failed; it now exempts exactly the positive counts of a failed branch's last writes.

The JDBC imitation showed 7 waits and the real services 11. Hibernate asks for generated keys without naming them, so pgJDBC returns every
column, and such a result did not count as repeatable. A replay now compares only the columns that the application has read. That also
ended the 40001 after every replayed insert into a table with a default of `now()`.

## Six waits: overlapping an acquire of held locks

The checkout's last branch updates the order that its first branch inserted. It waited for a round that granted nothing new, only to become a member. With conflicts the count was 7.01.

| Option | Verdict |
|---|---|
| Append to the first branch's undo record, without a request | Not built. It would also save the coordinator a branch, but nothing would notice a database that lost the appended part |
| Delay the first branch's vote, and continue that branch | Not built. Every commit would wait for a late vote |
| Send the acquire before the statement, and wait after the commit | Not built. The marks are unknown then, so most branches would need a second request |
| Return from `SELECT ... FOR UPDATE` at once if the row's `xmin` proves it decided | Not built. A holder that has not written yet would turn a wait into 40001 |
| **Send the acquire at the commit, and let the commit request follow its reply** | Chosen |

Until the reply, the coordinator does not know the branch, so no barrier can stop it. Its commit therefore takes a shared lock on the first branch's record. If that exists, no undo has
run, so the locks are held and the undo will find both records. Two details were not obvious:

- The undo's claim may wait for that lock, and its snapshot then lacks the new record. Phase two now fails if it replaces more records than it claimed, and its last attempt claims twice.
- Only the initiator can order its commit request after the reply. A participant's branch waits as before, and so does one on MySQL, where the lock would cost a round trip.

On 32 quiet cores at 320/s, one run each without and with it: p50 31.9 and 30.8 ms, PostgreSQL CPU 2.72 and 2.86 ms, and MySQL CPU, which it cannot affect, 2.79 and 2.86 ms. The count became 6.01.
The latency gain is less than a round, because this checkout commits directly afterwards: the round overlaps only the local commit. It is a wait less for the thread and its connection, not a round less.
