# The independent check

Someone who wrote none of the code listed the promises (`docs/guarantees.md`), recorded clients under faults, and checked the
record against each promise.

## How to record

| Option | Verdict |
|---|---|
| Re-check the history dump of `quorate bench` | Cheapest, but it trusts that recorder. It also cannot show a database refusing a batch unless a fault happens to delay one |
| A recorder on the public API, and a checker in another language | Chosen: `black-box-check/` |

Three choices made the checks exact. One process records clients and databases, so one monotonic clock orders everything. Every write
has a unique amount, so an audit row identifies its write without any help from Quorate. One instance delays its phase-two batches by
4 s, because a resumed leader fails its quorum round and sends nothing: without the delay, the fencing check has no cases.

To see that the checker can fail, one build had three planted bugs. It found each in a 75 s run: the database ignores the term (10 of 10
late batches applied), deadlines are 30 ms late (11 violations), and a write lock ignores reservations (19).

## Runs

Three coordinators and three or four recorders, each on a virtual machine of 8 cores; 2 ms round trip, TLS, fsync on, SQLite with
`synchronous = NORMAL`. The commands are in `black-box-check/README.md`.

- **Run 1**, commit 74ba8f6, 2,000 transactions/s for 330 s, one fault at a time: a node and a recorder cut off; a node cut off from its
  peers; both one-way splits; one blocked link; pauses; power loss of each node; all nodes killed within 20 ms and then powered off; a
  machine destroyed and replaced, and then a pause of another.
- **Run 2**, commit cdc96cc, 3,000/s for 240 s, a snapshot every 256 KiB, overlapping faults: 5% loss with duplication and reordering; an
  old disk restored in place; a three-way split; a disk capped at 50 operations/s; a paused recorder; a clock step of an hour; splits that
  move every 2 s; power loss of all nodes, with one disk wiped. Begin times were not judged, as it often lacks a majority.

| Promise | Run 1 | Run 2 |
|---|---|---|
| One outcome | Holds: 582,269 transactions, 246 replies unknown | Holds: 635,288 and 249 |
| Confirm or cancel | Holds: 50,697 actions | Holds: 53,158 |
| Majority before the reply | Holds: a minority confirmed none of 9,752 begins, and no outcome changed in the power loss | Holds: 967; one intact and one empty disk served nothing for 10 s |
| Timeouts | Holds: 11,803 abandoned, 6,706 late commit requests | All 20,021 rolled back, but 3 queries answered UNDECIDED: **finding 1** |
| Lock exclusion | Holds: 413,669 write locks, 1,131,035 reservations | Holds: 444,196 and 1,204,805 |
| Replaced leader | Holds: 91 of 91 late batches refused | Holds: 100 of 100 |
| Begin within 2 s | Clients: 1.7 s at most. One group: 2.6 s after the restart of all nodes: **finding 2** | |
| Refusal within 1 s | Holds: 923 ms | Holds: 633 ms, from replicas |
| Phase two | Holds: no undo record, conflict or lock remained | Holds |

On one machine with a load average of 70 on 32 cores, safety held, and both time bounds were missed: refusals took up to 1,007 ms. The
client gives up after 900 ms, so the bound needs a process that is scheduled within 100 ms. `docs/guarantees.md` says so.

## Findings

**1. A query answered UNDECIDED up to 3 s after the timeout.** A read barrier needs no fsync, so after an outage or on a slow disk it
passed before the entry that expired the transaction. No outcome was wrong, but a client that trusts the timeout saw it broken. The
leader now answers a query about an overdue transaction through the log
(`DecisionTest.queryThatOvertakesTheExpiryReportsTheRollback`).

**2. After a restart of all nodes, a group needs up to 2.6 s from listening to its first begin.** The JVMs are cold: TLS handshakes take
0.9 s, the election 0.5 s, and applying the log the rest. `quorate bench` exempts the 30 s after such a restart; this check does not.
`restart-time.md` has the fix.

**3. Promises that are narrower than their wording.** The brief says that a transaction without a *saved* decision by its timeout rolls back;
the code requires that the decision is *appended* by then. A batch that left a leader before its replacement is applied until the new leader
reaches that database. A leader that only its clients cannot reach keeps its resources unusable for them. The first two are unavoidable
without synchronized clocks, and none changes an outcome. All are stated in `docs/guarantees.md`.

Reading the state machines, the leader, Raft's elections and recovery, and the JDBC transaction and phase-two packages found no further defect.

## Review of the exemption for seed 45,633

`RandomFaultRun` does not require convergence after a leader has promoted a learner that, like one of the three voters, has just lost its disk.

The exemption is inherent. Both can fail between their last responses and the promotion, which leaves two of four voters, and another
confirmation round only moves that window. Appending the old membership again would work only while the leader has not stepped down, and
would break the rule that a change follows a committed one. Safety is still checked in that state.

It was not as strict as possible: the promotion in *any* node's log exempted the run, although only an intact voter's log makes it final.
The test now requires that. Seeds 45,000 to 45,999 pass.

A second review of that change (79dbdba) found the test at least as strict as before. It adds one conjunct to the predicate that exempts a run, and changes no seed,
limit or workload, so every run that is exempt now was exempt before.

## Not covered

The recorder uses SQLite, single-statement branches and groups of three, and it kills instances inside its own process. Inserts, deletes,
PostgreSQL, MariaDB, membership changes and the peak load are left to `quorate bench` and the modules' tests.

## The same check on later code

`black-box-check/run-locally` on one 8-core machine, after the SQL fixes and the full-log handover (13,560 transactions): every safety
check held, and the minority refused within 947 ms. It exited with 1 on finding 2, which was not fixed yet: after all nodes were killed and
one was wiped, the first begin took 2.2 s for a client and 2.6 s for a group. The check was not repeated on separate machines.
