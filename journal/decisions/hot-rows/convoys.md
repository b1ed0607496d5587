# Convoys on exclusive rows

Status: current.

**Problem.** `deadlock_and_timeout_storm.toml` offers 1,000 transactions per second to 32 rows, two rows each, and must commit 0.8 of them. The share was 0.10 at full size. We suspected wasted work: late grants,
slow deadlock detection, and victims whose undo keeps a row.

## Where the rows' time goes

A temporary trace followed each contended transaction through the load, the services and the leaders. These are single runs at 156da38d with SQLite, fsync and loopback, and with the first phases cut to 28, 15 and 7 s.

| Means in ms, of the transactions that commit | 32 quiet cores, scale 0.25 | 10 busy cores, scale 0.1 |
|---|---|---|
| From the first grant to the second request, with 3.2 ms of scripted delay | 4.7 | 6.3 |
| The priority query | 0.2 | 1.0 |
| The second grant, if the row is free | 0.9 | 1.6 |
| **The second grant, if it is not;** share of such requests | **10.7;** 52% | **27.6;** 96% |
| From the second grant to the commit request's arrival | 1.2 | 2.5 |
| The two entries of the commit | 2.0 | 4.2 |
| The release of the second row, in another group | 1.1 | 2.5 |
| Row time of one transaction without any queue | 13.3 | 24.8 |
| The limit: 32 rows over that time, per second | 2,400 | 1,290 |
| Commits per second when 5,000 are offered | 1,136 | 617 |
| Share of the rows' time that rollbacks take, then | 5% | 4% |
| Commit share when 1,000 are offered | 0.94 | 0.62 |

- **The suspected waste is small.** A victim is found in 5 to 13 ms, victims are 1% of the arrivals, and an undo holds a row only 2 to 5 ms longer than a commit. Five times the load does not lower the rate.
- **Half of the rows' time is convoys:** the holder of a row waits for its second row, whose holder waits too. So the rows commit 47% of their limit at any speed, and a share of 0.8 needs a row time of at most 19 ms.
- **The share therefore follows the machine.** The unchanged file at scale 0.25 had 0.36 on 10 busy cores, and 0.09 on 32 cores of which the host withheld 13.
  At full size the row time has 11.5 round trips and 6 syncs. With the idle echo of 2.2 ms that is about 32 ms, so 0.8 is out of reach there.

## The order of a queue

A model of 100 lines, with the stages above and no coordinator, compared the policies. A cell is the commit share at 1,000 per second.

| Round and hop (ms) | 1.5 and 0.3 | 2 and 0.5 | 3 and 0.7 | 4 and 1 |
|---|---|---|---|---|
| Priority by branch count | 0.99 | 0.77 | 0.55 | 0.42 |
| At most 12 transactions hold a first row; at most 17 | 0.88; 0.99 | 0.65; 0.76 | 0.47; 0.55 | 0.35; 0.41 |
| No first grant while 8 holders wait | 0.87 | 0.56 | 0.40 | 0.30 |
| A holder is refused if the row's holder waits too | 0.88 | 0.74 | 0.54 | 0.40 |
| That only at a depth of two | 0.94 | 0.80 | 0.58 | 0.43 |
| An undo takes 3 rounds instead of 4.5 | 0.99 | 0.78 | 0.56 | 0.42 |
| **The waiter that blocks the most holders goes first** | 0.99 | 0.82 | 0.60 | 0.45 |
| **No priority query** | 0.99 | 0.81 | 0.57 | 0.43 |
| The successor is answered without the release's round | 0.99 | 0.83 | 0.59 | 0.45 |
| A commit in one round | 0.99 | 0.91 | 0.67 | 0.50 |

I expected a limit on the number of holders to help, as it does against thrashing in a database. It only idles rows, because priority has already removed the thrashing.

The chosen order is that of the largest dependency set, which InnoDB uses too. Deadlock probes already travel from each waiter along its chain of blockers, so a leader counts the distinct origins that reach a waiter, and logs a
higher priority for each. That needs no new message, and in the model it had four fifths of the gain of exact counts. The admission to a queue still counts waiters by their first priority.

Answering the successor early was not built. Its marks, its barrier and its undo would all have to be logged before its grant, which is a new state for read validation and for phase two. R12 excludes the last row.

## The priority query

The header's syntax is strict, and services of release 0.4 parse it. So the count of prepared branches travels in 15 bits of the call id, whose other 48 stay random. A request without a count still asks the home group, so a
caller in another language cannot restore the collapse. So does one that finds three waiters ahead, because its admission needs the transaction's remaining time, and its wait hides the query.

## What each change gains

`ContentionRun` with the real coordinator on virtual time, hops of 0.5 ms, two seeds of 10 s, and a begin that names the first row.

| Round (ms); offered per second | 2; 1,000 | 3; 1,000 | 4; 1,000 | 3; 5,000 |
|---|---|---|---|---|
| Before: commit share; p99 of all outcomes (ms) | 0.80; 341 | 0.63; 400 | 0.50; 465 | 598/s; 388 |
| No query | 0.84; 322 | 0.65; 392 | 0.53; 439 | 615/s; 387 |
| Raised priorities | 0.83; 319 | 0.66; 374 | 0.54; 416 | 617/s; 378 |
| **Both** | 0.87; 305 | 0.68; 370 | 0.56; 408 | 654/s; 370 |

With hops of 0.1 ms the query costs nothing measurable, and the raised priorities gain 5 to 7%.

Real runs switched both changes every 2 s, with SQLite at scale 0.05 on 10 busy cores. The intervals of one variant differ by more than the gain, so these only show no loss.

| Commits per second, without and with | 1,000 offered; 4 intervals each | 5,000 offered; 8 or 9 each |
|---|---|---|
| Loopback | 783, 865 | 967, 980 |
| A link of 1 ms | 404, 416 | 393, 423 |

**The unchanged file has not been shown to reach 0.8.** At 8d7ff671 it had 0.11 on 10 saturated cores, of a machine that lost 141 processor seconds to its host. Shortened runs at scale 0.1 and load averages near 70
had 0.15 and 0.09 at 156da38d, and between those 0.27 at 8d7ff671, which has other changes too.

**Cost.** Each acquire after a transaction's first has two more bytes. A waiter causes up to seven small commands. A waiter that blocks nobody can be passed by later ones with as many branches.

**Tests.** `LockWaitTest`, `CallIdsTest`, and `LockTableTest`, which compares random raises with a scanning lock table.

## Tried and not kept

Both ran in `ContentionRun` with hops of 0.3 ms, and were a few lines each.

| Change | Result | Why not |
|---|---|---|
| The prediction of a wait adds the current holder's stall | After a start with rounds 26 times as long, the p99 fell from 532 to 407 ms and from 1,391 to 1,185 | It refuses more: a steady share of 0.948 became 0.937 |
| A waiter without earlier branches repeats its probe after 250 ms instead of 20; or also omits the first | 20% and 30% fewer messages between leaders at saturation, and the same rate | The concurrent branches of one transaction all count as first ones, so their deadlocks would hold two rows for 250 ms |
