# A shorter hold time for exclusive rows

Status: current.

**Problem.** An exclusive row commits at the inverse of its hold time. `deadlock_and_timeout_storm.toml` needs a commit share of 0.8 for 1,000 transactions per second on 32 rows, and had 0.44 to 0.79.

**Roofline.** A row that is written last was held for three consensus rounds: the two entries of a commit, and the entry in the resource group that frees it and grants it to the next waiter.
An update by primary key of a table with a secondary index added a fourth, because it requested its marks after its write. A commit [needs two entries](../../../docs/internals/protocol.md#members-and-the-decision),
and a release before the second would create two live holders, so two rounds are the floor.

## The round of the release

| Option | Judgement |
|---|---|
| Answer the next waiter when the outcome is appended, before it is logged | Not built. After a failover, a waiter with a higher priority could get the row too, and the first one's write would have no undo |
| Log the successor during the commit's second round, and answer it when the outcome arrives | Not built. It needs no name, but a new state in the lock table and in snapshots |
| The client learns which resource is hot | Not built. A begin precedes every statement, so the client knows no row, and would send all begins of a method to one group |
| **The begin names the resource, whose group becomes the home group** | Chosen. The entry that commits already resolves the transaction in that group, so only the client changes |

A begin leaves the named group while that has no leader, like any other. The load generator names the first hot row that a transaction locks exclusively, as an application would.
So the figures below include that change of the benchmark, and an application gains nothing until it names the resource.

### On virtual time

The storm's contended transactions in a copy of `ContentionRun` with 12 groups, 15 databases per service and implied votes; seed 1, 8 s at 1,000 per second. A cell is the commit share.

| Round and hop (ms) | 2 and 0.5 | 3 and 0.7 | 4 and 1 |
|---|---|---|---|
| No name | 0.78 | 0.56 | 0.43 |
| The begin names the second row | 0.88 | 0.60 | 0.45 |
| **It names the first row** | 0.88 | 0.63 | 0.51 |
| That, and a standing queue of 15 ms instead of 100 | 0.84 | 0.62 | |
| That, and one of 250 ms | 0.90 | 0.64 | |
| That, and a priority that needs no query | 0.94 | 0.68 | |

I expected the second row to be the better name, because its request then needs no other group while the first row is held. The first is held for longer, and is what the others wait for.

Half of a row's time passes while its holder waits for the other row, so I also expected a gain from shorter queues. There is none, and 250 ms break the workload's p99 of 500 ms.
The last row [was built later](convoys.md#the-priority-query).

### Real runs

One row that is written after an insert, with a timeout of 2 s. These are single runs with `memory` participants on 10 cores, with fsync and on loopback. The builds also differ in other changes.

| Commits per second at an offered rate of | 600 | 3,000 | 12,000 |
|---|---|---|---|
| Before (b5020423) | 276 | 161 | 142 |
| With the name | 568, which is nearly all | 546 | 354 |

At 12,000 per second the processes used 9.7 of the 10 cores. A later run on a busier machine committed 412, 375 and 327 per second at 1,000, 3,000 and 6,000. **So more offered load still lowers the rate.** Each refused transaction still logs its begin and its rollback, so the rate falls when those make the rounds longer.

The storm then passed with `memory` at full scale on 32 cores, with shares of 0.95, in one run. The old code was not run on that machine.

## The round of the marks

A write by primary key takes its lock before it reads the row, so it did not know the row's index values.

| Option | Judgement |
|---|---|
| Read the row before the request | Not built. Every update by key would pay a round trip, for the few rows that are hot |
| Mark the table as incompletely marked | Not built. Every read by an index would then wait for the writer |
| **Remember the index values of the row's previous update** | Chosen. A table has 512 entries, and forgets a row whose indexed values have changed |

The prediction has no part in safety, because the commit still requests every mark of the real images. A wrong mark can make a reader wait needlessly.
The second update of a row now sends one request instead of two (`StatementWaitTest`). The workloads' tables have no secondary index, so no rate shows this gain.

`SELECT ... FOR UPDATE` followed by an update still sends two. Its request would need the [rule for early marks](../jdbc/statement-waits.md#marks), which is learned only for writes.

My first version sized the remembered image by the table's slot count, which omits the optional slots of collation keys. `ReadValidationPropertyTest` found that before it was merged.
