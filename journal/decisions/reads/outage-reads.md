# Local queries without the coordinator

Status: current.

## Problem

A local query now waits for a coordinator check, so an outage of the cluster would take down every product page. The database must be able to show on its own that a query saw no undecided or undone write.

## Options

| Option | Result |
|---|---|
| Stream the lock table to the instances | One missed grant blocks every read of its database. 1.15 GB/s for `workloads/checkout.toml` |
| Probe `quorate_undo` in each query | Database CPU per read rose from 60 to 380 µs on PostgreSQL, and from 93 to 196 µs on MySQL, also without an outage |
| Hashes of locks and marks in a new column, which barriers keep | Safe in the model, and the planned design. Not built, see below |
| Hashes at the start of the payload | Chosen |

The column needs an `ALTER TABLE` with an exclusive lock, on MySQL a new procedure with a new `EXECUTE` grant, and the same column on logical subscribers. An account without DDL rights would get no reads during an outage.
Barriers with hashes also keep an undone row unreadable for the whole outage.

The payload has none of these problems, but a barrier has no payload. It needs none: a barrier's undo is applied, so only a query that began before the undo can have seen the write.
The **undo epoch** is the checkpoint with the count and the checksum of the barriers. A query is valid if the epoch is the same before and after it, and no record matches.

We explored two transactions and one query exhaustively with this rule: 492,194 states on the primary and 231,223 on a replica, without a violation. Each of these mutations has a counterexample:
an epoch without barriers, with only their count, or without the checkpoint, and a shared scan that starts before the snapshot. `DatabaseValidationTest` replays such interleavings.

The price: release 0.3 cannot decode the prefix, so hashes are stored only at format version 4. InnoDB probably reads a whole payload to test it for NULL; we did not measure large records.
A branch pays 5 bytes plus 8 for each lock and mark, one SHA-256 per lock, and no round trip.

## What the model did not have

- It assumes that a checkpoint precedes every deletion. A batch with both undos and barrier deletions stored its checkpoint only afterwards. Such a batch now stores one first too.
- An operator's repair deletes records without barriers. It now increments the checkpoint.
- The summary and the listing are two statements, and an undo between them hides a record. So the epoch is read again after a listing.

## Delays

With about 780 records, a summary cost 289 µs on PostgreSQL and 219 µs on MySQL, without the checksum. One scan per 50 ms bounds 100 instances at 0.6 cores, but a page with 20 sequential queries would take a second.
So the interval is 64 µs per row, up to 50 ms, and five seconds of unused intervals accumulate.

A circuit breaker stops the checks after the first 100 ms of silence, and one probe at a time closes it. Otherwise each query would wait 100 ms and leave a request in the client's queue.
The first query has no earlier epoch and must be repeated. It first gives the coordinator three times its own age, so that a slow leader does not double the database's load.
A REPEATABLE READ transaction cannot repeat a query, but its snapshot contains the record of each write that it contains, so it is validated in that snapshot.

## Overload

While frames wait 10 ms for the event loop, a leader serves 16 checks of local queries per turn, after all other requests. It refuses none, because clients of 0.3 would not expect that; at 250 ms or 4 MiB it serves the oldest anyway.
The clients' circuit breakers shed the load from 100 ms on. Tests pin the order; the effect on throughput under real overload is not measured.

## Starting during an outage

`connectOrDefer` is a separate call, because a deployment with wrong seeds or certificates would otherwise replace healthy instances. The client takes its cluster id from the database, since another cluster would call every read valid.

## Replicas

An instance's position covers undos that a lagging replica lacks, so the position is the replica's checkpoint. Shifting the checkpoint in the client would be wrong after a rebind, which adds an offset, so the leader converts it.
It is cached per connection, because one pool can reach several replicas. An undo's own checkpoint precedes its release, so the coordinator alone would call a row with frequent rollbacks stale forever. The replica's `quorate_undo` decides such reads.

The starter used to allow reads of a global transaction on an unwrapped `readOnlyDataSource`, and tried to keep that connection from writing by inspecting SQL. Such a read of 7 was committed after its undo,
and a computed name reset PostgreSQL's read-only mode. Global transactions now use the primary, which removed those 326 lines.
