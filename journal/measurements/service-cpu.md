# The services' CPU in the Spring checkout

## Problem

The three services took 4.8 times the CPU of the same checkout without a coordinator, and the goal is 2.3.

## Method

async-profiler sampled the services every 4 ms, without the JIT threads. Other tests kept the host's load average between 50 and 125 on 32 cores, and the
services had run only 7,000 to 20,000 checkouts. So code ran with cold caches, and only shares of one profile are comparable. The figures are percent of the services' CPU.

## Changes

| Cost | Before | After | Change |
|---|---|---|---|
| Looking up Apache's redirect setters by reflection, which threw an exception internally for each request | 2.3 | 0.3 | A cache by class |
| Streams and patterns on the path of each statement and commit | 7.3 | 4.4 | Loops; other work removed some at the same time |
| `MessageDigest.getInstance` for each mark | 0.5 | under 0.2 | Cloning a prototype |
| The query for `ON UPDATE` times | 1.3 | 0 | See `journal/decisions/undo/update-times.md` |
| Stack walks | 13.9 | 12.5, then 11.7 | The two changes below, while the total fell too |

**A write walks the stack at its JDBC call.** `TransactionContext.callWrite` saves the wrapper's own 12 to 29 frames, and that connection's own verifications reuse the result.
Any other write, branch or call that a driver's callback starts inside it walks again (`journal/testing/testing-commit.md`).

**Each call site has its own estimated depth.** The JVM decodes a first batch of the estimated size and then batches of 32, so a fixed estimate decoded up to 31 frames beyond the anchor.
Medians of three alternating runs in a warm loop, in µs:

| Frames above the anchor | 8 | 30 | 50 | 60 | 82 |
|---|---|---|---|---|---|
| A fixed estimate of 20 | 2.1 | 4.6 | 8.8 | 9.1 | 12.1 |
| The site's last depth | 2.7 | 4.5 | 6.4 | 7.7 | 9.7 |

The first version of that benchmark showed no gain, because its stack ended at the anchor and so had nothing to overshoot.

Branches also get no observing proxy if the application has no `ObservationRegistry`. An application with one keeps that cost.

## Result

Four alternating pairs of 8 s at 60 checkouts/s, with one coordinator node, fsync on, loopback and uniform keys, in ms per checkout. They include all other work on the database path.

| | Without a coordinator | Quorate | Median ratio (worst) |
|---|---|---|---|
| PostgreSQL | 2.7 to 3.3 | 4.6 to 5.7 | 1.83 (1.96) |
| MySQL | 3.9 to 4.9 | 7.3 to 9.8 | 1.82 (2.02) |
| Services | 5.1 to 6.3 | 13.8 to 16.7 | 2.71 (2.79) |

So the goals were missed there. A low rate overstates phase two and the wake-ups of the client's I/O thread.

## What remains

| Share | Cost | Possible remedy |
|---|---|---|
| 12 | 14 walks over about 700 frames, nearly all of Spring and Hibernate | An anchor at a participant's annotated method would save about 100 frames |
| 7 to 9 | The client's I/O thread | Sending from the caller's thread |
| 2.2 | Connector/J tokenizes each statement that the wrapper prepares | `cachePrepStmts=true`, or reusing statements within a transaction |
| 2 | Lookups in several caches for each statement | One entry for each statement |

## Typed connections and statements

`ConnectionHandle`, `LogicalStatement` and `LogicalPreparedStatement` replaced dynamic proxies that matched methods by name. The reason is that the compiler now checks them;
the proxies' own cost was under 1%. Callable statements and result sets remain proxies because they record calls as data, and so do the objects that pass
nearly every call on: metadata and a migration's connection. `TypedWrapperTest` fails if a JDBC default method is left unimplemented.
