# Durable after-commit events

Status: current.

## Problem

In 0.3, after-commit listeners waited in memory. A crash after the commit lost them, and their exceptions were only logged.

## Where the event is stored

| Option | Cost | Verdict |
|---|---|---|
| A built-in confirm-only action | Three local commits and a branch per event (estimated) | No: a failing listener would also occupy phase two |
| An ordinary captured `INSERT` | From reading `StepRunner`: a lock request for its key, and the payload again in the undo record | No |
| An uncaptured insert at the local commit, and one marker change in the undo record | Measured on PostgreSQL: one more round trip for three events, and no more coordinator requests | Chosen |

The insert waits for the commit because an ORM flushes its writes after the event is published. An earlier sequence number would precede the row's lock, and break
the commit order. The price is that the wrapper tracks savepoints for events, and refuses DDL and savepoints as SQL text after one. The marker lets an undo
without events run no further statement. A branch with only events needs a lock request to become a member, so it gets a mark that no read matches.

## How a relay knows the outcome

| Option | Verdict |
|---|---|
| Ask the home group | A request per transaction, and `EXPIRED` after a broker outage of an hour |
| Phase two flags the rows of commits | A further write per event, and a statement per batch |
| The transaction has no undo record in the same snapshot | Chosen. It costs no write. But `keep` and `discard` must delete the events, and the event waits for the cleanup, about 250 ms |

Without those deletions and that of the undo, 13 cases of `OutboxTest` failed. An instance of 0.3 has none of them, so nothing is stored before format version 4.
A prepared branch needs no condition at all, because its row is invisible until it commits. `OutboxDatabase` is the whole contract.

## Order

A total order would let one undecided transaction stop a destination, so order is by key. Remembering blocked keys across the pages of a pass is wrong: an earlier
event can commit locally between two snapshots. Each page therefore looks up the first stored event of its keys in its own snapshot. The order of first deliveries then
does not depend on the lease, which only avoids duplicates. Claiming rows instead would cost a write per event, and `SKIP LOCKED` would hold a connection during the listener.

An event that is published in an earlier branch than the write of the common row is not in commit order. That would need a second sequence number from phase two.

## Rate

PostgreSQL with fsync on, over loopback, on 11 shared cores at a load average of 9 to 51. Payloads had 300 bytes, transactions 100 events, and the batch listener only
verified the order of each key. There was no broker. The first version ran once, and the second three times; they were not alternated.

| Events per second | First version | With both changes below |
|---|---|---|
| Backlog of 100,000, log-uniform keys | 9,200 | 8,697; 9,640; 9,076 |
| Backlog of 100,000, one key | 3,869 | 8,285; 8,185; 9,156 |
| Latency at a scheduled 5,000/s for 10 s, p50 / p99 in ms | 228 / 375 | 244 / 388; 241 / 388; 1,400 / 3,405 |

The last run fell behind at the highest machine load; whether the writer or the relay did is unknown. The changes were not measured separately:

- The lookup of a key's first event passes the index entries of its deleted ones. It now runs once per key and page, instead of once per row.
- Without statistics, PostgreSQL used only the destination's prefix of the primary key for a list of sequence numbers: 36 ms for 512 of 100,000 rows. The statements now
  also have a range. I expected that to speed up the skewed case, and these runs do not show it.

## Callbacks that cannot be stored

`afterCompletion` is refused like `afterCommit`, because `if (status == COMMITTED)` is the same closure. Spring's own synchronizations were accepted at first, because they are
best-effort without Quorate too; [testing-events.md](../../testing/testing-events.md) says why that ended. An `@Async` listener runs on the relay's thread, because otherwise the relay would delete the
event when the task is queued.
