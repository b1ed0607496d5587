# The promise check of release 0.4

A model that wrote none of the product's code listed the promises, built the check, ran it and wrote this entry. It reviewed and extended the history recorder of
[an earlier test](testing-shorter-protocol.md), and ran the repository's own black-box checks unchanged. The extended recorder is not in the repository.

## Parts

One command takes a checkout and a seed, and runs these parts in private network namespaces. Nodes, services and databases are processes on one machine.
The seed selects the order, targets and durations of the faults in the first two parts. It does not determine their load, and the other parts have fixed schedules.

| Part | System | Faults |
|---|---|---|
| `faults` | Three nodes with TLS, small snapshots and data on tmpfs; PostgreSQL and MySQL; five instances; four resources with undo records, two in prepared mode and two stores of actions | Kills, pauses and partitions of nodes, instances and databases, alone and together; an empty and an old disk; packet loss and resets; lost and late messages; a prepared resource's leader together with its database; four successive leaders; a node that fails when its groups return |
| `growth` | The same load on four nodes with data on disk, from format version 3 | The switch, three added groups, an added node and a repair, each with a killed node. Resources move continuously, while the source's or target's leader or a database fails |
| `sqlite`, `jpa` | [`run-locally`](../../verification/black-box-check/README.md), without and with `--jpa` | Its schedule, with a loss of all nodes and one disk |
| `shipping` | The program of `check-shipping`, with the gateway and Node.js | Its 20 faults |
| `upgrade` | [The rolling upgrade](../../verification/rolling-upgrade/README.md) from release 0.3 | None |

Transactions begin plainly, deferred, with a business key or with a hot resource. Some wait longer than the 250 ms for which a vote is held.
Each of the first two parts then corrupts its record in about 49 ways, and requires the matching check to report each. The other parts, except `upgrade`, have corruption tests of their own.

## Promises and their checks

| Promise | Check of the record |
|---|---|
| 1. One outcome | Every reply equals the outcome that is queried at the end. The rows equal the committed writes, across both modes |
| 2. A majority saves every decision | The same, after kills of all nodes and with an empty or old disk. A minority commits nothing |
| 3. Timeouts roll back | Nothing commits whose commit request followed its timeout |
| 4. Locks exclude | No write commits locally in another transaction's lock interval. The committed writes of an account count 1, 2, 3 without a gap or a duplicate |
| 5. A replaced leader's commands are refused | `sqlite` and `jpa` delay batches beyond an election, and require that they are refused. The other parts check only that the stored term never decreases |
| 6. Begins, and the minority | A retried begin takes at most 2 s. A minority begins nothing, and refuses within 1 s |
| 7. Phase two is never lost | No undo record, prepared transaction, backlog, lock or conflict remains. Resources commit after the last fault |
| 8. No write is based on an undone write | Each read names its writer, which must have committed if the reader has |
| Decided reads | A local query by key, list or range returns only writes that commit, and not before their commit request. A query after a commit sees it |
| Write scopes | A write on a thread without a scope fails and leaves no row, in both modes |
| Receipts | A call is repeated before or during its execution, or loses its receipt. Only the execution with the recorded receipt remains, and nothing commits without one |
| The outbox | Exactly the committed events arrive, after the commit request, in the order of their key, and with the same id when repeated |
| Business keys | Two initiators race for the same keys. At most one attempt commits, and each refused duplicate names it |
| Escrow | Rows with the bounds 0 and 40 get additions of both signs. Samples stay in bounds, the final value is the committed sum, and no committed addition needed an undecided one of the other sign |
| Actions | Each is confirmed or cancelled as its transaction ended, never both, and in the promised order |
| Prepared mode | The checks of outcomes, locks, reads, events and phase two. A write is visible when `commit()` returns, unless `hasInvisibleWrites()` |
| The gateway | Each request is in all its databases or in none, as its response says |
| Repair, added groups and nodes, moves, the switch | Each step completes, if necessary by repeating the command. Every resource ends in one group, every group with a leader and three voters, and all other checks hold |

## Not checked

- The brief's scale: 40,000 transactions/s, 120 databases, 5,000/s on one row, 150,000 open transactions, a ten-minute outage, and bounded logs and memory. The load here is about 200 transactions/s per part at most, so batching under a high rate is hardly exercised.
- A power loss. SIGKILL keeps unsynced writes, so a missing fsync would pass.
- Separate machines, different clock rates, zones, forced recovery, and a database's failover to a standby.
- MariaDB's server, PgBouncer, replicas, Kafka, concurrent DDL, changing declarations, conflicts and their resolution, the expiry of outcomes and keys, and certificates' roles and revocation.
- Spring's scopes, listeners and asynchronous results, beyond what the checkout example uses.
- The switch under faults beside instances of release 0.3. `upgrade` has those instances but no faults, and `growth` kills a node when the first instance has seen version 4.

## The run on the frozen commit

Commit 3ce3a511, seed 40417, 460 s on 32 cores over loopback. Each part had eight cores, which the two `shipping` parts shared.
**No part found a wrong result. Two of the seven missed a time bound, so the command exited with 1.**

| Part | Transactions | Faults | Idle CPU | Result |
|---|---|---|---|---|
| `faults` | 14,625 | 39 | Median 7% | No violation; all 49 corruptions reported. The slowest begin took 1,777 ms, and the slowest refusal 778 ms |
| `growth` | 10,813 | 13, and 58 moves | Median 10% | No violation; all 48 corruptions reported |
| `sqlite` | 13,266 | 5 | 1 to 4% at the miss | **178 violations of the begin bound**, all after one restart. The script therefore skipped its corruption test |
| `jpa` | 11,322 | 7 | Mostly under 30% | No violation; every corruption reported |
| `shipping`, prepared | 6,100 | 20 | Mostly under 40% | No violation |
| `shipping`, undo records | 6,267 | 20 | The same cores | No violation |
| `upgrade` | 18,518 | 0 | 2 to 3% at the miss | All committed, and the databases agree. **2,741 ms without a commit**, against a limit of 2,000 |

These are the counts of `faults` and `growth` together. A check is one reply, row, read, lock interval, event or sample.

| Promise | Checks | Violations |
|---|---|---|
| 1 and 2. One outcome, saved by a majority | 54,015 | 0 |
| 3. Late commit requests | 286 | 0 |
| 4. Locks exclude | 38,115 | 0 |
| 5. Stored terms | 9,072 | 0 |
| 6. Begins within 2 s | 9,153 | 0 |
| 6. A minority refuses | 62 | 0 |
| 7. Final states of resources | 32 | 0 |
| 8. No write is based on an undone write | 24,610 | 0 |
| Decided reads | 49,481 | 0 |
| Write scopes | 483 | 0 |
| Receipts | 662 | 0 |
| The outbox | 15,994 | 0 |
| Business keys | 3,298 | 0 |
| Escrow | 7,498 | 0 |
| Actions | 3,257 | 0 |
| Prepared mode | 14,138 | 0 |
| The switch, groups, moves and repair | 69 | 0 |

Three instances of `faults` exited and were restarted. Their logs show lost database connections, and the recorder's instances exit if that happens at startup.

### The two misses

Both happened on saturated cores, which promise 6 excludes. To test that cause, each part ran once more on the same commit with more cores and nothing else changed.
One run of each supports the cause, but does not prove it.

| Miss | On eight cores | With more cores |
|---|---|---|
| `sqlite`, after all nodes were killed and one lost its disk | The probes of two groups needed 2,885 ms from the moment a majority listened. They had a leader after 1.3 s, and its first reply took another second. Clients that retry in any group needed at most 1,456 ms. Another part on the same disk did not stall then | On 16 cores, about half idle: 584 ms and 416 ms. 13,753 transactions, no violation, and every corruption reported |
| `upgrade`, in its first step, where only release 0.3 runs | Cold services answered after 3 s, and the measure counts from the step's first arrival | On 32 cores: 365 ms. All 8,796 checkouts committed |

So a restart of all nodes can miss the 2 s if three cold nodes and their clients share eight cores. Only these two repetitions judged time bounds with ample idle CPU.
`faults`, `growth` and `jpa` met them although their cores were often saturated.

## Earlier runs

All ran on saturated cores, beside builds and test suites, so their time bounds were not judged. None found a wrong result.
Their commits still had a frame pacer or a checkpoint rule for prepared mode that the frozen commit has reverted.

| Seed | Commit | Part | Transactions | Faults | Result |
|---|---|---|---|---|---|
| 1 | e2b4ac1a | A trial of the recorder | 1,210 | 2 | 57 begins over 2 s |
| 1 | e2b4ac1a | `growth` | 9,682 | 13 | Passed |
| 2 | e2b4ac1a | `faults` | 8,821 | 39 | 277 begins over 2 s, up to 8 s |
| 2 | e2b4ac1a | `shipping`, prepared | 9,037 | 20 | Passed |
| 3 | 55da1546 | `faults` | 9,361 | 39 | 322 begins over 2 s |
| 3 | 55da1546 | `growth` | Not counted | 7, and the one that hung | No verdict: `node add` outlasted the part's timeout |
| 3 | 55da1546 | `sqlite` | 3,688 | 5 | 7,270 late begins, 134 refusals of up to 1,057 ms, and 249 windows with too few phase-two batches |
| 3 | 55da1546 | `jpa` | 2,949 | 7 | 3,975 late begins and 70 late refusals. Only 19 transactions committed, so it shows little |
| 3 | 55da1546 | `shipping`, prepared | 12,879 | 20 | Passed |
| 3 | 55da1546 | `upgrade` | 25,465 | 0 | 102 checkouts rolled back, and 6 s without a commit. The databases agree |
| 4 | 9145a819 | `growth` | 11,207 | 13 | Passed |

Seed 3 put three parts on the same eight of its 16 cores, and took 811 s. The layout was changed afterwards, and the one for 16 cores has not been run.
The kills in `growth` were also aimed better: they now follow a log line of the step, because several had missed it.

## Finds

**`node add` can wait for its whole step timeout after a concurrent repair.** With seed 3, a node was killed during the command and stayed down for longer than `repair_delay`, which was 5 s.
The repair replaced that node in a group that the command's plan also changed. The command then printed nothing for 227 s, until the part was ended, although every group had a leader and three voters.
The cause is inferred from the membership logs and the code: the command plans once, a leader refuses a removal that would leave two voters, and that refusal is retried for 300 s.
No data is at risk. The check now passes `--timeout 15` and repeats a failed command, as the manual says, but no later run reached this state. It is not fixed.

Two errors are misleading, though harmless. For about a second after a restart of PostgreSQL, writes can fail with `WRONG_DATABASE` and SQLSTATE 40000, although the server is the right one.
In prepared mode, a statement during a fault sometimes fails with the driver's "This statement has been closed" instead of a rollback's SQLSTATE.
