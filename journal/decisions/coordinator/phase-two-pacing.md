# Pacing phase two

Status: current.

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

A backlog now starts slowly; see `journal/measurements/latency-tail.md`. The measured drains are in `docs/reference/performance.md`.

## One window, with the retries in it

**Problem.** Outside checks of the first release found two faults in the design above. A report counted as a success even if every order was blocked,
so an instance without a privilege or an action kept all batches beside a healthy one. And blocked orders went four to a batch: 100,000 took 125 s.

| Before | Now |
|---|---|
| A separate path for retries, with a delay for each order | They fill the window. One backoff keeps them out of it while none succeeds |
| An instance keeps its turn unless a batch fails or is slow | It also loses it after any blocked order. A change only after a batch without progress would leave a missing action with an instance whose other orders succeed |
| A timeout between 1 and 60 s, after which the report is discarded | After 1 s, or up to 4 s on a slow database, another instance gets the batch too, and the first report counts |
| Two batches in flight | One. A batch that waits for a lock timeout now delays the next, so retries get at most half of the time |

The leader's pacing has 11 named constants instead of 18. I first tried a fixed 1 s: on a machine with a load average of 80 on 32 cores, a shortened
`database_outage.toml` then delivered 13% of its backlog twice, where 5% is allowed.

**Removing the slow start was wrong.** I expected a window that follows latency to be enough. `failover_backlog.toml --scale 0.25`, cut to 45 s and
a backlog of 50,000 transactions; SQLite, 32 cores, fsync, loopback, three alternating runs. The release differs in other code too.

| | p99 during the drain (ms; the limit is 100) | Drain (s) | Failed batches per second | Duplicates |
|---|---|---|---|---|
| The first release | 134, 134, 99 | 1.9, 1.6, 1.2 | 1.7 at most | 0 |
| A first window of 512, no slow start | 338, 218, 188 | 1.0, 0.6, 0.5 | 3.1 | 0 |
| The same with a slow start | 180, 177, 125 | 1.4, 1.0, 1.1 | 3.1 | 0 |

The drain may take 15 s, so the slow start is back, and so is the release's first window of 128. That last change is not in the table.

**Undos first hid their own progress.** An applied undo now leaves a barrier to delete. After a 45 s outage the backlog therefore grew for another 15 s, from 191,000 to
266,000, which at the backlog limit would have kept the database closed. Barriers now get an eighth of each batch ahead of the undos, or [more](../../bugs/coordinator/backlog-grows-in-drain.md).

## What the p99 of a drain measures

`failover_backlog.toml --scale 0.1`, cut to 55 s and 30,000 transactions; SQLite, 16 cores, loopback, fsync, one run. The drain took 1.6 s at a p99 of 176 ms.

| Arrival after the kill (s) | Before | 0 to 0.2 | 0.2 to 0.4 | 0.4 to 0.8 | 0.8 to 1.6 | 2 to 3 |
|---|---|---|---|---|---|---|
| Orders applied per 0.2 s | 2,000 | 400 | 2,400 | 3,100 | 7,000 to 24,000 | 3,100 |
| p99 (ms) | 38 to 53 | 303 | 195 | 103 to 120 | 75 to 110 | 43 to 51 |

The tail comes before the backlog moves, so it belongs to the failover. A slower drain would lower the figure mostly by adding fast samples to it, and the ten-minute outage
has no time to spare. The pacing therefore stays; its delays now come from the shared `Timeouts`. On separate machines with 2 cores per coordinator, the same workload had a p99 of
269 to 311 ms without a fault and 407 to 428 ms in the drain, in three runs, so that setup says nothing about the bound of 100 ms.

## The cost of deleting records

CPU of the PostgreSQL process that applies phase two, in µs per commit; intervals of 4 s, both builds side by side on a busy machine.

| Commits per second | A batch every 100 ms | Every 250 ms |
|---|---|---|
| 160 | 71, 84, 78 | 41, 36, 33 |
| 2,000 | 5.9 to 6.3 | 2.4 to 2.8 |

A batch costs 1.2 to 1.5 ms almost regardless of its size, so only their number matters. I suspected that a plan cached for the empty undo table would scan it later.
With `enable_seqscan` off, the cost was the same within 7% at both rates, over 16 s at the higher one, so that setting is not used.

## Sizing the window by the reported apply time

**Problem.** Under load a backlog [still grew](../../measurements/peak-rate.md). A batch's latency includes the waits of four messages: the batch, the leader check, its reply and the report.
On a busy instance those vary by more than the window's target of 15 ms, so the window stayed near its minimum.

**Decision.** The client reports the time from calling the handler to its result, and the window follows that. The latency stands in for it only for a client of release 0.3.
`PhaseTwoTest.windowFollowsTheReportedApplyTimeWhileTheLatencyVaries` fails without it.

The runs have one SQLite database with audit triggers, and 6,000 branches/s of which a third roll back. Phase two is blocked for 30 s, which leaves 185,000 branches. The load continues;
loopback, fsync on, one run each.

| Version | Machine | Drain (s) | p99 during the drain (ms; the limit is 100) |
|---|---|---|---|
| By latency | 7 cores of a busy machine | 18.1 | Not noted |
| By apply time, at the same time | 7 other cores | 19.3 | Not noted |
| With cheaper branches and [a shared claim](../undo/combined-undos.md) | 32 idle cores | 10.7 | 127 |
| The same | 7 cores of a busy machine | 10.7 | 498 |
| The same with a target of 8 ms, and the messages' time counted as the pause, at the same time | 7 other cores, which were overloaded before the drain | 19.9 | 657 |

**No run separates a gain of this change.** In the first pair the database's loop was about 90% busy, with 22% in phase two, so CPU and not the window limited the drain.

The run on idle cores includes 2 s of slow start, and its net rate after that is about 20,000 branches/s. That extrapolates to about 180 s for 3.6 million, without any margin
and with a twentieth of the rows. `database_outage.toml` itself was not run with these changes.

The p99 misses its limit. On a saturated loop, a branch waits for two or three turns that each contain a batch. So a smaller target should shorten the tail at the same drain rate.
Its only run is the last row, which cannot show that, so the target stays at 15 ms.

## Short batches

**These changes, 82189d91 and 76fb6e0f, were removed again with their tests:** they had shown no faster drain, and with them a run on 32 cores with an outage of 100 s did not drain while its load lasted.
A control with the earlier window, which ended after the removal, did not drain under load either, so that reason was wrong. Its p99 in the recovery was 139 ms against 479, in one run each. The third change alone did not keep a batch of deletions below 25 ms.

**Problem.** The full `database_outage.toml` [missed its drain and its p99](../../measurements/fault-workloads-0.4.md#the-full-backlog). Its uneven drain is as designed: for 145 s, about 12,000 undos/s went first, while 6,000 new branches/s arrived.
In a shortened run, the database's loop was 90% busy, two thirds of it with new branches, so processor time limits the rate. The batches came only 11 to 15 times a second, and new branches queued behind them until admission delayed the begins.

| Cause | Change |
|---|---|
| The base of the 15 ms was a batch of the slow start, which includes 100 ms of arrivals | Every 17th batch has the minimum size, and measures the fixed cost. The window's share of the remaining time is limited to twice that cost with the messages, between 4 and 15 ms |
| The pause and the messages' time added up | The messages count as part of the pause |
| A batch's verifications returned as arrivals of deletions, so each batch grew by one window, up to 8,192 more deletions or about 80 ms | The deletions that follow a full batch are not arrivals |

The runs have one SQLite database with audit triggers, and 5,000 branches/s of which a third roll back. Phase two is blocked for 28 s, which leaves 140,000 branches. They ran on 10 cores, over loopback with fsync.
The new version also has `temp_store = MEMORY` in the benchmark, and the three changes were not separated.

| Version | Other load on the machine's disk | Drain (s) | p99 in the drain (ms) | p50 while commits are deleted (ms) |
|---|---|---|---|---|
| Before | Heavy | 10.2 | 358 | 145 to 178 |
| After, directly before that run | Heavy | 11.0 | 326 | 17 to 23 |
| After | Lighter | 8.8 | 41 | 13 to 18 |
| After, with more passes of the benchmark's checkpointer | Lighter | 8.4 | 53 | 10 to 23 |

The first two runs had stalls of 100 to 370 ms at the database, also before the drain. I suspect the checkpointer's last pass, which holds the writer. More passes before it showed no gain on the quieter disk, and were dropped.

**The drain is no faster, and the full workload was not run with this version.** The last two runs applied about 12,700 undos/s and then 30,000 to 44,000 deletions/s, which extrapolates to 180 to 220 s.
One run on 32 cores, with an outage of 80 s, did not drain under load and had a p99 of 504 ms. It had a [page cache that slowed the commits](../../measurements/sqlite-threads.md#a-larger-page-cache-is-slower), and was not repeated without it.

What remains in an undo, as shares of phase two: the separate plan that a table with triggers needs, 34%; the barrier's update and deletion with their audit triggers, 30%; decoding each record twice, 4%.

`failover_backlog.toml --scale 0.25`, cut to 100 s, ran once on 32 cores with that cache. It drained in 3.0 s without a safety violation. It missed the p99 of the recovery with 177 ms, which is the first second after the kill,
and the unrelated p99 with 61 ms, which is the node's restart and its first group. Those events are a smaller share of the full 240 s.
