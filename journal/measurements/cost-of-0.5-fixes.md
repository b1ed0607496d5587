# What the first fixes of release 0.5 cost

## The Spring checkout

`scripts/bench-checkout --repeats 1 --modes quorate --parts rate,counts --seed 501`, alternately at 56d60d96 and 830af81b, on 32 cores with fsync on and loopback.
The host took much of the processors in four of the six runs, so only the counts and the third pair compare. The higher rates of the first two pairs are no gain.

| | 56d60d96, runs 1; 2; 3 | 830af81b, runs 1; 2; 3 |
|---|---|---|
| Time that the processors waited for the host (s) | 1,095; 548; 51 | 259; 872; 1 |
| Database round trips in phase one | 20.5; 20.5; 20.5 | 20.5; 20.5; 20.4 |
| Blocking waits for the coordinator | 6.95; 6.85; 6.26 | 6.34; 6.34; 6.34 |
| Highest rate (/s) | 660; 1,160; 1,920 | 2,170; 1,830; 2,290 |
| CPU of the services (ms) | 8.13; 6.84; 4.66 | 4.80; 5.48; 4.34 |

Deciding every query inside a global transaction therefore adds no measurable wait or round trip to this checkout. Code that reads rows which its transaction does not hold pays one check for each query.
Prepared mode, page reads and the SQLite peak were not measured. [sqlite-statements.md](../decisions/undo/sqlite-statements.md) has the cost of a SQLite branch.

## Single runs on an idle machine

| Check | Result |
|---|---|
| The rolling upgrade from 56d60d96 at 100/s | 8,221 of 8,221 checkouts committed, and the longest gap was 389 ms. At a load average above 100, 17,219 of 17,775 did, with failures also while only release 0.4 ran |
| `verification/open-bugs/sale`, at a load average of about 20 | It passed. It failed all six runs at load averages of 60 to 175, so it stays listed |
| The 198 scripts of earlier bugs, at f1ca4e95 | 195 hold. The other three expect behaviour of earlier releases |

## The coordinator

The fixes add no log record, message or wait to an uncontended checkout: `CheckoutCostTest` pins the same counts at 56d60d96 and 156da38d.
In a profile of three nodes at 10,000/s with `memory` participants, their new methods had 112 of 20,177 samples, or 0.6%: the time of a commit in the outcome history 32, the admission under a backlog 46,
the history of multi-branch writers 30, and pauses of writers 4. That is below the noise of any run, so nothing was taken back.

## A reservable row after the testers' fixes

A reservation's undo record now has its column's identity. `hot_row.toml --participants postgresql --reservable` ran in three alternating pairs on 32 quiet cores, over loopback with fsync. Every run committed 4,819 per second and passed.

| Commit | p50 (ms) | p99 (ms) | CPU per transaction (µs) |
|---|---|---|---|
| 5a5b47f4 | 14.9, 13.0, 13.0 | 50, 40, 41 | 1,643, 1,630, 1,550 |
| f309d918 | 14.5, 13.9, 14.0 | 48, 43, 46 | 1,588, 1,571, 1,582 |

The ranges overlap, so no cost shows at this rate. The Spring checkout and prepared mode were not timed after these fixes.
