# A query returns its connection before its check

Status: current.

## Problem

With 20 validated page reads per checkout, the Spring example kept 0.41 of its rate without a coordinator. A read held its pooled connection during its check, which under load takes several times as long as the query.
Reads and branches share the stock service's pool, so the pool set the rate.

## Roofline

A validated read needs its database round trip, and one check that starts after its snapshot. The check needs no connection. It costs two more context switches of the request thread, and a share of one frame and one quorum round.
These are shares of the stock service's CPU for page reads, from a profile at 4,000 to 6,000 reads/s on 10 saturated cores:

| Part | Share |
|---|---|
| Tomcat, Spring, MyBatis and the driver, as without a coordinator | About 68% |
| HikariCP's hand-off to waiters | 10% |
| Sending the check, parking and waking | 8% |
| The client's event loop | 8% |
| Keys, the thread's query history and the proxies | 5% |
| The copy of this entry, where it applies | 2% |

The three coordinators add 0.12 ms per read at that rate, and less at a higher one, because more checks share a round. The wrapper's own code is flat, so the remaining gain is in the pool and in batch sizes.

## Options

| Option | Verdict |
|---|---|
| Check before the query, or during it | Unsafe: a writer can get its lock and commit locally between the check and the snapshot |
| Skip the check if the result equals an earlier decided one | Unsafe: an undecided write can restore an outdated value |
| Keep the driver's result after the connection's return | Connector/J's getters take the connection's lock, so they would wait for the next borrower's statement |
| Lend the connection to another query during the check | The first reader would then wait for a stranger's statement and for its result to be read |
| Always use the copy of a wait, `BufferedRows` | Its metadata lacks table names, and `getTimestamp` on a `DATETIME` takes a query per value |
| **Copy what the application is known to read, and only while the pool is exhausted** | Chosen |

`PoolQueue` counts the pool as exhausted for 1 s after a borrower has had to wait for a return. Only then does `ResultUsage` record the getters that the application calls on a query's results.
After 16 runs that needed no other call and no further use of the session, `DetachedResult` asks the driver for exactly those getters on each row. It keeps the driver's metadata object, which needs no connection once it is loaded.
An unforeseen call gets the answer of the older copy, and restarts the count. The result is scrollable, so a large one is left to the driver.

MyBatis calls `supportsMultipleResultSets` after each query, which would have borrowed a connection again. The wrapper now answers that itself.

## Result

One deployment of the example on 10 cores, over loopback with fsync, with pools of 20 to match the 64 of 32 cores. A temporary patch switched the release on and off every 4 s, after 90 s of warm-up. The audit found no violation.

| Open shoppers | Checkouts/s, keeping the connection | Returning it | CPU per checkout in ms: services | Coordinators |
|---|---|---|---|---|
| 80 | 191, 213, 199 | 243, 266, 257 | 21.2 and 17.4 | 6.2 and 3.6 |
| 160 | 204, 209, 208 | 275, 306, 291 | 20.3 and 17.3 | 5.5 and 3.3 |

The median gain is 29% and 40%. The pool had also limited the number of checks in one round, which is why the coordinators' CPU fell.

## The benchmark

`--parts page_reads` alone had the short warm-up of 10 s. On 10 cores the JIT compilers then took 42% of the stock service's CPU during the measurement, and the ratio was 0.19.
The part now has the warm-up of the other peak rates, and then up to 16,000 shoppers or 32 s with page reads instead of 8 s. Both modes get the same.

## The target of 0.6 is missed

These are single runs on a busy host, over loopback with fsync, with the early release. No audit found a violation. 32 cores were not measured.

| Cores; pool; warm-up with page reads | No coordinator (/s) | Quorate (/s) | Ratio |
|---|---|---|---|
| 20; 64; 8 s | 1,300 | 448 | 0.34 |
| 10; 20; 32 s | 653 | 273 | 0.42 |

In the first run the rate did not rise with the concurrency, although five cores were idle. I did not find out why. Its short warm-up never exhausted the pool, so compilation during the search is my guess.
The second run was limited by CPU:

| CPU per checkout with its 20 reads, in ms | No coordinator | Quorate |
|---|---|---|
| Order and wallet services, and PostgreSQL, which serve no page | 4.1 | 9.6 |
| Stock service | 4.4 | 10.8 |
| MySQL | 3.9 | 6.2 |
| Coordinators | 0 | 3.2 |
| Load generator | 1.6 | 2.1 |
| Total | 14.0 | 31.9 |

A ratio of 0.6 allows 23.3 ms. By estimate the checkout itself adds 10 ms there: 5.5 in the first row, about 2 each in the stock service and MySQL, and 0.8 in the coordinators. **So free checks would give about 0.58 on that machine**, and the target needs a cheaper checkout too.
The next step for reads is one frame of checks in flight per client, which would enlarge the quorum rounds; by estimate it saves 3 to 4% of the total, and adds latency.

**Tests.** `EarlyReleaseTest`.
