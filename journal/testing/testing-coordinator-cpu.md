# Testing compact participations, batching and admission

All runs used the build e7a8f8bd on a machine with a load average of 100 to 180, so only counts are given.

## Find: refunds were refused instead of buyers

A guard with an expression, such as `quantity >= ? * ?`, makes a counter's margin unbounded. That counted as near the upper bound, so a credit reported that it approaches the bound, and the guarded debit did not.
A long queue would then refuse the refunds with 40001, and admit every buyer. No result was wrong.

With an unbounded margin, the addition whose own guard cannot be evaluated now approaches the bound. Two of the four cases of `CommutingCreditTest#onlyTheAdditionWithAnUnevaluatedGuardApproachesTheBound` fail without that.
They check the reported direction; the refusal itself was not run under load.

## Runs without a find

| Run | Result |
|---|---|
| Simulator | Seeds 15010001 to 15020000 pass. A run from 15000001 printed no failure in 7 minutes, and was stopped before its summary |
| `bench --audit` on SQLite with heaps of 384 MiB. Branches had up to nine rows and repeated their keys, 40% rolled back, and local commits raced their timeout. Six faults, including an empty disk and a power loss of all nodes | No violation. The run was starved, so only 12% of the eligible transactions committed |
| The same on PostgreSQL with `--reservable` and 256 MiB, at 57 arrivals per second | No violation, and every eligible transaction committed |
| The black-box check of 0.3, whose nodes came back as 0.4 from their kills, with a snapshot every 8 KiB and no wiped disk | No violation in 5,043 transactions, and each corruption was reported |
| A client with 1,000 begins per second was paused five times for 1.5 to 5 s, three of them back to back | None of the 40,000 begins around the pauses was refused |
| Eight threads debited one row through a pool of three connections, whose default schema alternated in eight phases. A third rolled back | Both schemas had the expected value after each phase, on five server configurations |

## The order of commands in one entry

An entry applies its commands by kind. These pairs were read in the code, after [the acquire that followed its outcome](../bugs/coordinator/acquire-follows-outcome-in-one-entry.md). None has a known harm.

| Arrives first, but is applied later | Why that is safe |
|---|---|
| An acquire, before a decision of its own group | It enlists when it is applied, and is refused then (M3) |
| An acquire, before a change of declarations | The new set precedes the grant, so the instance replays (D2) |
| An acquire, before the end of its branch | The end only schedules the deletion of a barrier |
| A decision, before a vote or an enlistment | The answers come from the applied order |
| A report, before a repeated outcome | The outcome finds no open participation in either order |
| Any command, before a freeze or an installation | A location starts a new entry |
| Two begins with one business key | The second waits until the first is applied |

## Not tested

No metric shows a node's thread count, so its oscillation was not observed. `ThreadCountPolicy` removes a thread by utilization and adds threads by the length of turns,
so a steady load between the two thresholds can alternate, at most once in 3 s.
