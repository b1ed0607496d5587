# The core fixes from c552c87f to 32e22e77

A model ran these tests on five busy cores. Nodes and databases were separate, unchanged processes; the services of a scenario share a JVM. The six core modules did not change again up to 6b628242.

| Find | Result | Regression |
|---|---|---|
| 01, lost data | `ForkJoinTask.get` and `invokeAll` still run unwrapped tasks in the waiting transaction, through `helpJoin`. Undos deleted up to 21 of 600 confirmed inserts | No; cfc2ebba is incomplete |
| 02, needless failure | `PendingUndo.awaitCompletion` still runs queued tasks. Their writes are refused, and over 60 of 100 commits roll back | A new symptom of cfc2ebba; rows were lost before |
| 03, stall | Retries of 500 confirms that fail after 2 s occupy all 64 workers. A healthy action waits up to 11 s instead of 0.9 s | Yes; 37ea39f3, by reading |
| 04, stall | 300 blocked undos delay one in another table by 25 s to over 40 s | No |

Each showed at least twice, and its control passed once.

## What held

| Test | Commit | Result |
|---|---|---|
| core6/01, 02 and operator6/01, 02, 05, 07 | 32e22e77 | Pass. A first run of operator6/01 ended with a begin timeout in its setup, on overloaded cores |
| 256 groups at the heap's limit: refused replica, empty disk, `add`, removal of a paused node, exit status 2 | b6717aaa | 12,296 transactions, no violation |
| 16 removals that race with a rebalance, paused for up to 123 s, with 1 and 3 replicas | b6717aaa | 39,566 transactions; no removed voter. 12 timed out, and succeeded when repeated |
| Random kills, damaged disks and membership changes | b6717aaa | 79,318 transactions, no violation |
| 4,000 random call trees; 500 transactions with 150 markers of one caller | b6717aaa | No rollback without a repetition. Two executions committed only in the open variant of core6/02 (33 times) |
| An action store with 400 and 1,200 ms per request | b6717aaa | Settles as fast as at c552c87f |

## Changed tests

Each is at least as strict as before, by reading.

- `MembershipTest`: the forgotten-voter test adds only the fence that its setup now needs. The last-request test loses `@ExpectedToFail` and gains assertions.
- `HeapLayoutTest`: two tests keep their assertions and now open a data directory. The joining-node test loses `@ExpectedToFail` and also checks the budget.
- `LeaderBalanceTest` gets one more network endpoint. `MockNode`, `MockCluster` and `SimulatedNode` keep their behaviour. The other classes only gain tests.

## Leads and gaps

- At b6717aaa, the README's known issues lack the open variant of core6/02, and still list the fixed node-list and paused-removal bugs.
- client.md does not say that the recipient of a plain header now adds a marker for each caller with a receipt, which counts towards 1,000 branches.
- `managedBlock` could throw `RejectedExecutionException` from a submitted `commit` at the pool's thread limit. Several attempts on JDK 25 did not show it; JDK 17 was not tried.
- Not run: core6/04's script, the refusal of a late `ForgetNode` itself (no pause hit that request), mixed versions, and name lookups.
