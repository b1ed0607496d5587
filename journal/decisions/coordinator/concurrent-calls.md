# Concurrent branch calls

Status: current.

**Problem.** A checkout of four branches had 19.7 round trips in series. No change of the protocol removes more than four of them, but
a checkout's branches rarely need each other's results. Calling them together should leave 8: two for the begin, four for one branch and two
for the commit.

## Measurement

SQLite, TLS, `--scale 0.02`, 50/s for 14 s, 10 cores, and data on a RAM disk, so fsync costs nothing. The workloads alternated three times, on
d7036ce with this change, where a branch is still logged in its home group. Every eligible checkout committed, without a safety violation.

| Workload | p50 (ms), 5 ms round trip | p50 (ms), 10 ms round trip | Slope: round trips in series |
|---|---|---|---|
| `checkout.toml` | 191, 150, 171 | 259, 239, 266 | 13.6, 17.8, 18.9 |
| `checkout_concurrent.toml` | 62, 61, 67 | 109, 101, 117 | 9.4, 8.0, 10.0 |

The machine had a load average of 18 to 36 from other work, and each p50 has only about 300 samples, so the slopes are noisy. The concurrent
one is above the expected 8, perhaps because the slowest of four branches counts; I did not test that. Earlier attempts with four benchmarks
at once, on a saturated machine, had p50s of 0.3 to 5 s or no commits, and were discarded.

Not measured: the cost in deadlocks and undos, and the hot row's rate. The advice in `docs/guides/client.md` follows from how long locks are held.

## The API

| Option | Verdict |
|---|---|
| Only document `CompletableFuture.allOf` on a wrapped executor | A forgotten wrapper loses the context, and a caught exception commits the other branches |
| Move the starter's `PendingWork` into `commit` | It waits, but a task's exception does not roll back, and `commitAsync` must not block |
| A scope with `fork` and `join` | Gives typed results, but `join` can be forgotten |
| **One blocking call, `ConcurrentCalls.runAll`** | Chosen. It shares the wait and its timeout with `PendingWork`, in `TransactionContext.waitForWork` |

Running one call on the caller's thread would save a thread, but that call alone would join the caller's local transaction. Running calls are not
interrupted after a failure, because an interrupt can close a socket during a local commit and leave its result unknown.

## The workload format

`concurrent` is a flag of a branch, not a nested list, so `same:N` and the branch indexes keep their meaning. Histories already had one result per
branch, and their format is unchanged. The replay applies a transaction's writes in branch order, so the parser refuses concurrent branches
that can write one row. The Seata driver refuses concurrent branches rather than run them in order.
