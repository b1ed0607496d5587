# The promise check of release 0.5

A model that wrote none of the product's code listed the promises again, ran the checks on the frozen commit 6724ca4c, and wrote this entry.
**No run showed a lost commit, a partial commit or a wrong answer.** In one run, 19 begins missed their 2 s on saturated cores. In another, the checker reported 31 overlapping locks that were reservations. [Both are below](#every-violation).

The recorder and the load checks come from earlier testers, and are not in the repository. They ran unchanged, apart from [the gateway's adaptation](adapted-scripts-0.5.patch).
This check does not repeat the [known issues](../../docs/reference/known-issues.md), several of which break a promise.

## The promises, compared with 0.4

The sources are the brief, the README, [the guarantees](../../docs/concepts/guarantees.md) and the pages on reads, prepared mode, events and business keys. Of most other guides, only the changes since 56d60d96 were read, and those in part.
No promise of the guarantees was removed, and the 152 test classes and methods that they name exist.

These are weaker. Most now admit what 0.4 also did.

| Promise | In 0.4 | In 0.5 |
|---|---|---|
| 1. One outcome | An undo never overwrites a writer that bypassed the wrapper | It is a conflict only if it can see that writer's change |
| Assumptions, on code | | New: code that handles a timeout which Quorate cannot see rolls its transaction back itself |
| Assumptions, on disks | Never restore a majority from snapshots | One restored node without its witness file can suffice to lose a commit |
| 5. A replaced leader | A batch can continue after an election | The same, and the page says that the brief's stricter rule is not met |
| 6. Begins within 2 s | No exception on that page for business keys | A keyed begin can wait about 6 s for a leader |
| 7. Phase two | A full backlog refuses new branches | A slow database's new transactions are also delayed or refused |
| Limits | An undo record has at most 256 MiB | Its undo must also fit half of the heap. New keys are also refused at 88% of the memory budget |

These are stronger:

- Every default query returns only committed values, also an aggregate or a range, and also inside a global transaction. None returns a state between two branches.
- In prepared mode, `commit()` returns only after its writes are visible, a failed write prevents the commit, and the usual lost update fails.
- A witness file reveals a restored volume, and a promoted standby that lacks a checkpoint is refused.
- A wrapped pool of Node.js gives the results of `pg`, or rolls back.

The reading found three contradictions:

| The guarantees said | Another page says | State |
|---|---|---|
| Any default query's result may be cached, apart from debits | Not with the writes of its own or a suspended transaction, or under READ UNCOMMITTED | Corrected in 1644e3f0 |
| A replica with an old or damaged disk does not count | [Some losses cannot be detected](../../docs/internals/storage.md#what-the-directory-cannot-reveal), beyond block-level restores | Now a known issue. Promise 2 keeps its wording |
| An undo never makes a declared version usable twice | [Versions start again](../../docs/guides/jdbc.md#version-columns) if an undone insert's key is reused | That page now says who can have seen the undone version. Promise 1 keeps its wording |

## Promises and their checks

The recorder runs nodes, PostgreSQL, MySQL and three instances as processes. Each server has one resource with undo records, one in prepared mode and one store of actions.
Resources move during the faults, and a killed node loses its unsynced writes. The seed selects the faults, and not the load.

Its checker dates from 0.4, so a second one was written for the stronger promises, and read the same records. Its rows are marked "new".
The counts are those of the eight runs below that have faults. A check is one reply, row, read, lock interval, callback or event.

| Promise | Check of the record | Checks | Violations |
|---|---|---|---|
| 1. One outcome | All replies agree with the outcome that is queried at the end, and the final rows equal the committed writes | 675,455 | 0 |
| 2. A majority saves every decision | The same, after kills of all nodes and with lost disks. A commit that is requested while all nodes or disks stall is reported only afterwards | 17 | 0 |
| 3. Timeouts roll back | Nothing commits whose request, or the end of such a stall, followed its timeout | 47,854 | 0 |
| 4. Locks exclude | No write commits locally in another transaction's lock interval, and locked updates form one sequence | 89,183 | 31, all false |
| 6. Begins | A retried begin takes at most 2 s | 8,307 | **19** |
| 6. The minority | It begins nothing, and refuses within 1 s | 89 | 0 |
| 7. Phase two is never lost | No undo record, prepared transaction, event, lock or conflict remains | 138 | 0 |
| 8. No write is based on an undone write | Each read of a committed writer names a committed write | 65,890 | 0 |
| Version columns | Versioned updates form one sequence | 17,732 | 0 |
| Decided reads | A local query returns only writes that commit, and sees an earlier commit | 72,039 | 0 |
| Decided reads (new) | So does a query of a global transaction, even of one that rolls back. Ranges, aggregates and joins are exact | 191,332 | 0 |
| No state between two branches (new) | No read names a write that a later branch of its transaction has replaced | 44,191 | 0 |
| Receipts | A repeated call that writes twice prevents the commit | 733 | 0 |
| Events | Exactly the committed ones arrive, after the commit request and in their key's order | 59,947 | 0 |
| Business keys | At most one attempt commits, and each duplicate names it | 12,811 | 0 |
| Reservable columns | They stay in bounds. No undecided credit is spent or shown, and no shortage is false | 11,318 | 0 |
| Actions | Each is confirmed or cancelled as its transaction ended, in the promised order | 63,090 | 0 |
| Prepared mode | No read names another transaction's write that rolls back | 3,799 | 0 |
| Prepared mode (new) | A failed write prevents the commit, `commit()` reports no invisible writes, and `CommitNotVisibleException` means a commit | 48,747 | 0 |

The load checks cover the gateway, Node.js, the Spring Boot starter and JPA. Every recorded run with faults ended with a `healthy` cluster.

## The runs

All ran on ten cores of one virtual machine with 32, over loopback and with fsync on. Other tests ran on that machine, and were not kept off those cores.
Steal time and idle time are the means of the ten cores, and the load average is the machine's. A combination of three faults counts as four.

| Seed | Configuration | Load (s) | Transactions | Committed | Faults | Steal | Idle | Load average | Result |
|---|---|---|---|---|---|---|---|---|---|
| 50511 | Three nodes, all default faults | 150 | 6,645 | 1,786 | 29 | 0.5% | 7% | 64 | No violation |
| 50512 | The same | 150 | 7,892 | 3,054 | 26 | 0.5% | 7% | 63 | **19 late begins** |
| 50512 | Its control, without other runs of this check | 150 | 14,958 | 8,057 | 33 | 0.9% | 23% | 43 | No violation |
| 50513 | Five nodes and five replicas. Among the faults are two restored volumes, two replaced nodes and one failover of PostgreSQL | 200 | 12,782 | 5,510 | 29 | 0.4% | 7% | 70 | No violation |
| 50515 | Interrupts, cancelled statements, and instances with different declarations | 120 | 7,728 | 2,695 | 11 | 0.5% | 8% | 75 | **31 false reports** |
| 50515 | Its control, with equal declarations | 120 | 9,574 | 4,141 | 26 | 0.4% | 24% | 60 | No violation |
| 50516 | Ten times the offered rate, on 1,200 rows instead of 24 | 100 | 37,232 | 12,476 | 13 | 1.0% | 18% | 60 | No violation |
| 50517 | That rate, mostly with kills and stalls of all nodes, and kills of databases | 90 | 34,122 | 10,118 | 16 | 0.3% | 29% | 44 | No violation |

Together they have 130,933 transactions, of which 47,837 committed, 1,022 replies with an unknown outcome, 169 single faults of 33 kinds, 194 successful `resources move` commands and 8 added groups.
The load rolls many transactions back on purpose. The last two runs reached about 375 attempts and 120 commits per second.

The load checks take no seed, and draw new random numbers in each run. Their steal time was 0.3 to 1.1%, their idle time 5 to 28%, and the load average 49 to 80.

| Load check | Extent | Faults | Result |
|---|---|---|---|
| The gateway, Node.js and prepared mode, on five databases | 1,583 attempts, 776 commits, 3,875 reads after a commit | 9, including two partitions | No violation |
| The starter with JPA, keys, actions and events; undo records | 2,209 attempts, 964 commits | 8 | No violation |
| The same in prepared mode | 2,476 attempts, 877 commits | 10 | No violation |
| Reservable columns on PostgreSQL and MySQL | 1,899 reported commits, 17,077 polls of the bounds | 19 | No violation |
| A shop of three Spring services | 2,396 checkout requests and 485 refund requests | 5 restarts | All ten audits passed |

### The checkers can fail

| Test | Result |
|---|---|
| The record of seed 50511 is corrupted in 19 ways | All 19 were reported |
| It is corrupted in three ways for the new checks of reads | All three were reported |
| Seed 50514 disables the stored function that guards covered branches, for 3,241 transactions | 29 violations, and 3 in the new checks |
| One row is deleted after a run of the gateway's check | Reported as a partial commit |

The new checks of prepared mode and the other load checks had no such test.

## Every violation

**19 begins of seed 50512 took 2.1 to 4.4 s.** All started between one and three seconds after the last instance was ready, before the first fault. The JVMs were cold, two other checks were starting on the same cores,
and those cores were 3% idle, with 0.9% steal time. The nodes logged late reports of phase two then, and no election. Promise 6 excludes a shortage of CPU.
The control had the same seed and 19% idle time in those seconds, and no late begin. One control supports that cause, but does not prove it. The checker prints a missed time bound without failing, so the first run exited with 0.

**31 reports of overlapping write locks with seed 50515 are an error of the checker.** That configuration lets an instance declare `pair.balance` reservable, and the checker still treats it as exclusive.
All 31 are additions to that column in the two resources with undo records. The nodes were started again from that run's directories, and `quorate resources show` listed the column as reservable in both.
Reservations overlap by design. The column's final sums were right, no other table had an overlap, and the control had none.

Three other events were no violations. One node exited after an injected fsync failure, as it must. Twenty moves and one `groups add` failed because nodes did not answer.
Another `groups add` outlasted the recorder's 25 s, during two kills of all nodes and one of a majority.

## Not checked

- **Promise 5.** A client cannot observe the fence. [The check of 0.4](promise-check-0.4.md) covered it with the repository's black-box check, which was not part of this one.
- **Promise 6 after a restart of a majority.** The checker ignores begins during and for 3 to 8 s after that and many other faults, such as packet loss and slow disks. No run had ample idle CPU.
- **The brief's scale:** 40,000 transactions/s, 120 databases, 5,000/s on one row, 150,000 open transactions, a ten-minute outage, and bounded logs and memory. Nor was it checked that a hot row or a deadlock leaves other transactions alone.
- Separate machines, different clock rates, zones, a database's loss of its page cache, and a failover of MySQL.
- Forced recovery, backups, upgrades and the switch to format version 5, and the expiry of outcomes and keys.
- TLS, roles, revocation and forged headers.
- MariaDB's server, SQLite, PgBouncer, read replicas and Kafka.
- Migrations and concurrent DDL, refused SQL and column types, and conflicts and their resolution. Declarations differed between instances, but no instance restarted to change them under load.
- Refused writes without a scope, Spring's futures, timeouts and asynchronous results, prepared mode's check for lost updates, and the conformance of Node.js with `pg`.
