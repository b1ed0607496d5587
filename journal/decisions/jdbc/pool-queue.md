# A queue in front of the connection pool

Status: current.

**Problem.** After 20 s at three times the capacity of PostgreSQL with a small pool, goodput stayed at 17% for 36 s. HikariCP serves
in order of arrival for up to 30 s, and transactions had 5 s, so every connection went to a branch that had already rolled back.

## Options

| Option | Result |
|---|---|
| Refuse while a borrower has waited 100 ms | Tried earlier: back within 2 s, but it refused a branch in a cold start, and the constant fits one pool |
| Only drop expired work | Not run. The head of a FIFO queue is then always about to expire, and its next branch does |
| Refuse when the predicted wait exceeds a part of the remaining time | Not run. It keeps a standing queue of that length, 7.5 s with a timeout of 30 s, whose members hold row locks. A cold pool predicts wrongly |
| Newest first | Not run. Second branches lose against first ones, so work is done and undone |
| **Earliest deadline first; a timeout at a quarter of the remaining time cuts the queue to the pool's size until the pool has no waiter** | Below |

A burst and an overload look alike until somebody has waited too long, so the queue is unbounded until then. The pool's size is not
configured: it is the most connections that were ever borrowed at once. The quarter is a share of the user's own timeout, not a time.

## Measurement

Transfers between two databases of one PostgreSQL server in random order, HikariCP's defaults, 15 ms of think time in each branch, skewed
keys among 100,000, open loop, a virtual thread per request. One coordinator node in the same process, 10 cores, loopback, the test
servers' durability settings. 240/s, then 1,440/s, then 240/s; capacity is about 430/s. One run each, and the balances summed to zero in all.

| | Timeout | Commits/s in each second of the overload | Mean latency then | Afterwards |
|---|---|---|---|---|
| Without the queue | 5 s | 187 at best, 0 from the 9th of 10 s | Up to 4.7 s | 0 for 6 s |
| With it | 5 s | 318 to 390 | 150 to 190 ms from the 3rd second | Normal in the 1st second |
| With it | 30 s | 394 to 455, for 20 s | 470 to 780 ms from the 4th second | Goodput never drops; latency is normal in the 3rd second |
