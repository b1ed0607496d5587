# Admission to the queue of a hot row

Status: current.

## Problem

A leader refuses a lock request at once if its predicted wait is too long. In 0.1, a refusal on a standing queue put the whole
resource into an overload period of one second, in which every queue was limited to 100 ms. A review showed the cost: of 50
simultaneous requests for an unrelated row, 36 were refused beside a hot row, and none without it. The rule also had seven
constants, four of them times or factors that were fitted on loopback.

The period had been added because a queue that drains counts as new and admits another burst ([deadlocks.md](../coordinator/deadlocks.md)).
The guess was therefore that it had to stay, per key, and that a key's state had to outlive its queue. The guess was wrong.

## Options

`ContentionRun` on virtual time, 8 s without a warm-up, seeds 1 to 3, a lock wait of 2 s. A cell is the mean commits/s and the worst
p99 of all outcomes in ms. The heading gives the offered rate and the consensus round.

| Rule | Opposite orders, 2,000/s, 3 ms | 5,000/s, 0.7 ms | 5,000/s, 3 ms | 1,000/s, 12 ms | One row, 5,000/s, 0.7 ms | 230/s, 0.7 ms |
|---|---|---|---|---|---|---|
| 0.1: period per resource | 810, 361 | 1812, 321 | 790, 367 | 257, 1046 | 200, 115 | 202, 213 |
| Period per key, kept after the queue ends | 812, 360 | 1824, 315 | 814, 362 | 256, 1033 | 201, 111 | 202, 213 |
| No period | 811, 364 | 1824, 315 | 814, 362 | 260, 1046 | 200, 117 | 202, 213 |
| Period per key, and no limit by the queue's age | 812, 360 | 1824, 315 | 814, 362 | 256, 1033 | 201, 111 | 222, 933 |
| No period; hold time from each waiter's wait divided by the grants in it | 819, 383 | 1813, 304 | 802, 467 | 263, 809 | 200, 116 | 202, 215 |
| That hold time, period per key, no limit by age, bursts at every priority | 815, 1794 | 1810, 1606 | 793, 1495 | 256, 2023 | 199, 112 | 223, 968 |
| That hold time, and no bursts at all | 800, 390 | 1811, 304 | 796, 455 | 258, 748 | 200, 111 | 203, 114 |
| **No period; hold time averaged over one queue length** | 817, 371 | 1819, 307 | 800, 387 | 256, 892 | 201, 113 | 202, 213 |

- **The period gains nothing any more.** A later rule, that a request which others may pass gets no burst, had taken over its job,
  and nobody had measured it again. That rule is essential: without it the p99 is 1.5 to 2 s.
- **The limit by age** matters just above capacity, where a queue grows too slowly to cause a refusal.
- **No bursts** is the simplest and as good here, but it would refuse 36 of 50 simultaneous requests for any row, which is the reported fault
  made general.
- **Averaging with weight 1 / queue length** replaces a smoothing factor and a clamp for stalled holders. A prediction multiplies
  the mean by about the queue length, so a stall adds its own duration and no more.

## Decision

The last row. All state belongs to one key and ends with its queue. Four constants remain: half and a twentieth of the caller's lock
wait, which equal the former 1 s and 100 ms at the default; a first estimate of 8 ms, without which a stalled holder would collect
waiters without a bound; and three waiters that are always admitted. Dropping the last made no difference in these runs, but it
keeps a few threads that share a slow row from refusing each other.

One coupling between rows is left: a resource queues 50,000 requests at most. At the default lock wait a row needs a hold time
under 0.02 ms to fill that with writers. Reservations behind a writer are not predicted, and need 25,000 arrivals per second.

## A twentieth was wrong

The shares equal the former limits only at the client's default lock wait of 2 s. The JDBC wrapper's default is 10 s, and every run above used `memory` participants.
With SQLite, standing queues therefore held 14 waiters. The limit of a standing queue is 100 ms again.

| Deadlock storm with SQLite, `--scale 0.03` on 8 cores, 1,000 contended transactions/s | Commit share | p50, p99 (ms) |
|---|---|---|
| 0.1 | 0.58 | 192, 534 |
| Shares of the lock wait | 0.58 | 837, 1,817 |
| 100 ms | 0.58 | 194, 583 |

The commit share of about 0.5, which had looked like a regression, is the capacity of 32 rows on that machine. At `--scale 0.1` the release had 0.46 and 0.71, and the new code 0.42 and 0.57, each
on another machine. No begin took over 84 ms, and all unrelated checkouts committed. With `memory` the share is 0.99 in both.

The short limit exposed a second fault. The wrapper first tries for its keys without waiting, which makes the branch a member. Its waiting request then had a higher priority than an equal one
without that attempt, which lost its burst and was refused behind 13 waiters. A branch without keys no longer counts itself.

The client's default lock wait is now 10 s too. With 2 s, a request for a row of an abandoned transaction failed before that one's timeout of 5 s. Few requests do, but they wait so long that they were 1% of the
transactions in flight at any failover: `mixed_faults.toml` with `memory` committed 0.9904, 0.9913 and 0.9893 of those, against a bound of 0.99. With 10 s it committed all.

## The transaction's timeout

The burst was half of the lock wait, so 5 s by default, also for transactions with a timeout of 2 s, as in the flash sale. For the first 5 s of an overload, the row then went to waiters
that were about to time out, and each needed an undo. The home group now reports the remaining time with the priority, and the shorter of the two counts.

One exclusive row, followed by an insert, with a timeout of 2 s and cold processes. These are single runs on ten busy cores, with fsync and on loopback. The later build also has other changes that shorten a wait.

| Commits/s | First 5 s at 1,000/s offered | Next 5 s | Warm, 300/s offered | Warm, 3,000/s offered |
|---|---|---|---|---|
| `memory`, before | 15 | 55 | 238, 201 | 125 |
| `memory`, after | 81 | 163 | 287, 291 | 277 |
| PostgreSQL, before | 4 | 3 | 59, 55 | 42 |
| PostgreSQL, after | 18 | 43 | 124, 136 | 117 |

What remains of the loss at ten times the load is probably the latency of a busy log: each refused transaction still logs its begin and its rollback.

## Real runs

Memory participants, `--scale 0.05`, phases of 8 to 20 s, fsync, loopback, 10 cores of a shared machine. The deadlock storm exited with 0 in
its one run. The flash sale did so in two of three; in the third, at a load average of 28, the row sold 115 per second and unrelated
checkouts had a p99 of 68 ms. Release 0.1 failed three of three under similar load, at 86 to 165 sales per second. The figure that admission
decides, the p99 of all outcomes of sales, was 121 to 122 ms for both versions.
