# The core at 9f826b3

A model ran these tests.

No lost commit or contradicting outcome was found. All processes shared three cores, which inflates durations.
Nodes and PostgreSQL are separate processes; the clients of one find share a JVM. Causes come from reading the code.

## Finds, worst first

| Find | Promise | Result | Failing runs | Control |
|---|---|---|---|---|
| 07 | CORE-12, CORE-15 | A backlog that is parked stops all begins of all groups | 3 of 3, one with the default heap size | Passes |
| 01 | CORE-10 | A slow healthy instance beside a broken one gets no order | 3 of 3, one with `--revoked` | Both pass |
| 02 | CORE-10 | An idle client drops the report of a batch of over 30 s, at every repetition | 2 of 2 | Passes |
| 08 | BRIEF-9 | 50,000 reservers and 20,000 waiting checks stall all groups for 2 to 11 s | 2 of 2 | Passes |
| 04 | V6, CORE-14 | A change of leader creates a deadlock | 2 of 2 | Passes |
| 03 | CORE-2 | After a long outage, an outcome expires when it is saved | 2 of 2 | Passes |
| 05 | CLIENT-4 | A repeated acquire is refused because of its first copy | 2 of 2 | Passes |
| 06 | CORE-14 | A deadlock behind over 16 reservers ends only by timeout | 2 of 2 | Passes |

Each control ran once. A first form of 04, without the earlier branch, passed.

## What held

`fault-load/run` is raft/lib's load with `outcome_retention = "2s"`, `max_backlog_count = 400`, and one in-memory store that is down two thirds of the time.

| Arguments | Faults | Transactions | `EXPIRED` replies | `BACKLOG_FULL` | Violations |
|---|---|---|---|---|---|
| `101 3 3 130 small` | 11 | 16,483 | 20,883 | 1,675 | 0 |
| `102 3 3 120 default kill pause split partial_split terminate kill_all` | 14 | 10,776 | 12,600 | 566 | 0 |

Replies, orders and queries agreed. No outcome expired within the retention of its request. Only the failed store was refused with `BACKLOG_FULL`, and no record or lock remained.
Begins took over 2 s only around kills of all nodes (K50). `EXPECTED_RETENTION_MS=600000` is the self-test of the expiry check.

`history/lib/run`, with PostgreSQL only:

| Seed | Faults | Global transactions | Violations |
|---|---|---|---|
| 7101, `rate=40` | 11, of ten kinds | 2,459 | One of JDBC-2 after 12 s, which matches history/08. 14 begins of up to 3.6 s during one failed link |
| 7102, `rate=8` | 19 failed links | 592 | 0; the worst of 4,317 begins took 194 ms |

The late begins of 7101 did not repeat at the lower rate. Saturated cores are the probable cause, but that run's timeline was not kept.

## Leads, not run

- `GroupChannel.flush` puts up to 32 deliveries in one message, and bounds each by commands only. Outcomes with over 4.4 million branch ids exceed the 34 MiB peer frame at every retransmission.
- `BranchHandle.handleBacklogRefusal` skips the vote, and so `releaseAdmission`. Refused branches occupy the client's window for 1 s, which the group's other resources share.
- `GroupSession.attachRefusals` lasts as long as the connection, so a resource refused at the limit of 4,096 stays refused after a `retire`.
- `PhaseTwoDispatcher` never splits a `claim`, so one order that always fails its batch blocks the resource.
- A failover leaves the earlier copy of each waiter queued, so about 25,000 waiters reach the limit of 50,000.
- Find 07 with a dropped column, and whether resolving conflicts restores the begins.
- Not tried: 10,000,000 orders; a wiped follower or a restart of all nodes at the memory limit; the default retention of 1 h.
