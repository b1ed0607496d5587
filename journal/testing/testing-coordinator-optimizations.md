# Testing shared checkpoints, channels and snapshots

The tester had written none of this. Three nodes ran as processes with TLS, on a busy machine, so no time was judged.

## Finds

| Find | State |
|---|---|
| [A late checkpoint settled a lost commit](../bugs/jdbc/late-checkpoint-settles-lost-commit.md) | Fixed |
| The keyword scanner of prepared mode read to the end of the line after each `;#`. A literal with 340 KB of CSS took 10.4 s | It uses `indexOf`, and takes 59 ms. It is still quadratic, also for `;--` and `;/*` as before. Parameters are not scanned. No test pins the time |

## Runs without a find

| Run | Result |
|---|---|
| Prepared mode on PostgreSQL and MySQL, two instances, 12 threads, 170 s. Nodes were killed and paused, resources moved, instances aborted, and database servers killed and disconnected | 11,342 acknowledged commits are in both databases, 769 other transactions in neither, and 9 unknown ones in both or neither. 22,646 reads after a commit saw it. No prepared transaction remained. 43 witnesses did, as is known of instances that die |
| The same after the fix | 20,235, 1,140 and 17 transactions, and 40,402 reads. No prepared transaction remained, and 271 witnesses did |
| `checkout.toml` in memory with 48 groups, at 30,000/s on four shared cores, of which 13% committed | No safety violation. Its leader failure did not fire, because the backlog came too late. It missed its time bounds, with a longest begin of 2.26 s |
| A copy takes over that has the last checkpoint, and lacks a later commit. The test replayed the replication by hand | On each product, the commit was applied again if the copy had its prepared branch, and parked otherwise |
| Undo mode on MySQL with server-side prepared statements, and on MariaDB. One instance of 0.3 and two new ones shared each database. Nodes of both releases were killed in turn, and one was upgraded | Both sums equal the 5,327 commits, beside 1,320 rollbacks and 1,171 failures, whose causes were not recorded. Each position has its checkpoint's value |
| The single `UPDATE` of MySQL and MariaDB for three resources in one table, 4,500 times each, a third with a stale position | No deadlock, and the expected row counts |
| 8,000 random scripts of comments, literals and transaction keywords on PostgreSQL, in both query modes | 1,896 commit a write when nothing checks them. The Java and the TypeScript scanner refuse all of those |

## Only read

- `GroupChannel`, `RecentDeliveries` and the repeated fields also ran in the mixed cluster, but no run is known to have filled a channel.
- No run replaced a leader in an overload, or counted the held votes, so the hold of 1.5 s (M4) relies on `ImpliedVoteTest`. At format version 3, no vote is held.
- The snapshot's thread reads only two cloned arrays, and `convertToOpen` uses no other field.
- The mixed cluster had 12 groups, with which the bound of the home groups has no effect.
- A branch that shares another's checkpoint query misses a restore in place between that query and its own first statement. Phase two then refuses the database, so the loss is reported.

## Changed tests

A second reading of the diffs since b5020423 found no weakened test.

| Test | Verdict |
|---|---|
| `PhaseTwoWindowTest` | As strict for the new target. From 8 ms of fixed cost, the mean must be 10 to 20 ms and every batch below 30, where only the last one was checked. Below 8 ms, three examples replace the property |
| `PhaseTwoTest`, `ThreadCountPolicyTest` | They follow the new constants, with the same ratios |
| `HostResolverTest` | Stricter: the next lookup must have the new address, and an expected failure now passes |
| `RoundTripTest`, `CodeGuardTest`, `DisjointReadTest` | One round trip fewer; both batch sizes; the same equality after a warm-up |
| `CombinedDebitTest`, its wait | Stricter: a follower must be in its group |
| The others | New cases, changed signatures, or reworded messages |

Four earlier changes had had no second reading.

| Change | Verdict |
|---|---|
| `PausePoint` loses no reply of `isClosed` | As strict. That call reaches no server, and the only user still requires an SQLSTATE of class 08, so a loss that is never injected fails it |
| `ReadValidationRun` decides a writer only while the coordinator shows a waiter | Stricter. A slow request without a wait no longer ends a writer, so more reads meet undecided writes. The oracle is unchanged |
| `check_corruptions.py` picks a credit of a row with an earlier exclusive write | As strict. The earlier choice could overlap no exclusive lock, and was then no violation. Without such a credit the script fails |
| `CombinedDebitTest#sumOfTheFollowersMustLeaveRoomForEachGuard` | 2227cc82 had weakened it, because one of its two buyers led the group. c19e317d restored two followers whose guards hold only separately. It fails on all three products if `SummedWrite` takes the largest demand instead of the sum |
