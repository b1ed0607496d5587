# The independent check

Status: current.

Someone who wrote none of the code listed the promises (`docs/concepts/guarantees.md`), recorded clients under faults, and checked the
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
client gives up after 900 ms, so the bound needs a process that is scheduled within 100 ms. `docs/concepts/guarantees.md` says so.

## Findings

**1. A query answered UNDECIDED up to 3 s after the timeout.** A read barrier needs no fsync, so after an outage or on a slow disk it
passed before the entry that expired the transaction. No outcome was wrong, but a client that trusts the timeout saw it broken. The
leader now answers a query about an overdue transaction through the log
(`DecisionTest.queryThatOvertakesTheExpiryReportsTheRollback`).

**2. After a restart of all nodes, a group needs up to 2.6 s from listening to its first begin.** The JVMs are cold: TLS handshakes take
0.9 s, the election 0.5 s, and applying the log the rest. `quorate bench` exempts the 30 s after such a restart; this check does not.
`journal/decisions/consensus/restart-time.md` has the fix.

**3. Promises that are narrower than their wording.** The brief says that a transaction without a *saved* decision by its timeout rolls back;
the code requires that the decision is *appended* by then. A batch that left a leader before its replacement is applied until the new leader
reaches that database. A leader that only its clients cannot reach keeps its resources unusable for them. The first two are unavoidable
without synchronized clocks, and none changes an outcome. All are stated in `docs/concepts/guarantees.md`.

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

## After the throughput work

The check was repeated after BoringSSL, batched applying on followers, copy-on-write snapshots, the new shedder and request pacing.
**Every safety promise held. The two-second bound did not** (findings 4 and 5).

### Can the checker fail?

27 corruptions were applied, one at a time, to a passing history and its databases: a flipped outcome or reply, a lost or repeated undo,
overlapping locks, an applied batch of a replaced leader, a begin of 2.000001 s, and so on, at least one for each check. The checker
missed three: a credit before the commit request, a confirm before it, and a successful try without any callback. With those conditions
added it finds all 27, and all runs below used them.

A query now expires an overdue transaction, so `check_timeouts` alone no longer shows that the timer works. The audit rows do: in run 3,
31,901 of 32,095 abandoned transactions with an undo had it before their query.

### Method

Three coordinators and three recorders at 1,500 transactions/s each, on virtual machines of 8 cores; 4 ms round trip, TLS, fsync on. The
fault file was derived from UDP heartbeats between the machines and from the moments at which nodes listened.

- **Run 3**, commit 17a916d, 480 s, one fault at a time: two-way splits with and without a recorder, four one-way splits, a blocked link,
  a three-way split, pauses of one and two nodes, power loss of each node and twice of all, and a destroyed and replaced machine.
- **Run 4**, the same commit, 270 s, 12 faults of these kinds, with three power losses of all nodes and a wiped disk. Two more machines each
  ran 200 clients with the JDK's TLS on six event loops. Each client opened a resource and began 10 empty transactions per second, retrying
  after 50 ms. They were meant for run 3 too, and failed to start there because of a wrong class path.
- **Run 5**, commit 42316d6, 225 s, the same clients, a snapshot every 256 KiB, and overlapping faults: 5% loss, an old disk restored, two
  disks capped at 50 operations/s, a paused recorder, splits that move every 2 s, and two power losses of all nodes, one with a wiped disk.
  It exceeds the assumptions of the time bounds, so only safety was judged; begins were late under the capped disks and the pause. Its first attempt is void: the script did not sync the disk that it
  had restored, the power loss emptied that copy, and with the wiped disk the majority was lost. The cluster rightly served nothing more.

The counts are the recorders'. The 400 clients' outcomes, 951,959 in run 4, agreed with their replies too.

| Promise | Run 3 | Run 4 | Run 5 |
|---|---|---|---|
| One outcome | Holds: 2,046,475 transactions, 1,361 replies unknown | Holds: 1,068,200 and 3,014 | Holds: 911,552 and 1,401 |
| Confirm or cancel | Holds: 169,233 actions | Holds: 85,044 | Holds: 72,463 |
| Majority before the reply | Holds: a minority confirmed none of 60,828 begins | Holds: 32,948 | Holds: 3,396 |
| Timeouts | Holds: 40,822 abandoned, 28,229 late commit requests | Holds: 21,513 and 15,508 | Holds: 18,189 and 13,986 |
| Lock exclusion | Holds: 1,408,299 write locks, 3,824,364 reservations | Holds: 703,964 and 1,933,765 | Holds: 606,068 and 1,653,476 |
| Lower bound | Holds: 207,249 debits refused | Holds: 112,560 | Holds: 93,442 |
| Replaced leader | Holds: 105 of 105 late batches refused | Holds: 56 of 56 | Holds: 87 of 87 |
| Phase two | Holds | Holds | Holds |
| Begin within 2 s, in each probed group | Holds: 0.83 s | 0.64 s, but 4.9 s after a restart of all: **finding 4** | |
| Begin within 2 s, for a client | 3.9 s in one recorder: **finding 5** | 1.7 s, but 3.5 s after a restart of all: **finding 4** | |
| Refusal within 1 s | Holds: 944 ms | Recorders: 957 ms. The 400 clients: **1.5 s** | |

`black-box-check/run-locally` passed on 17a916d, with 13,290 transactions, begins within 0.81 s and refusals within 926 ms. It passed on
42316d6 too: 13,339, 1.09 s and 925 ms.

### Findings

**4. After a power loss of all nodes, 400 TLS clients delay every begin beyond 2 s.** `journal/decisions/runtime/reconnection.md` has the fix. Times count from the moment that two
nodes listened. In run 3, without those clients, the worst waits were 0.56 s for a client and 0.83 s for a group.

| Restart | First and last group has a leader (s) | The 400 clients (s) | Recorders' clients (s) | Probed groups (s) |
|---|---|---|---|---|
| 1 | 0.7, 1.9 | 2.3 | 1.9 | 4.9 |
| 2 | 0.8, 1.5 | 3.0 | 1.7 | 3.0 |
| 3 | 1.7, 2.3 | 3.5 | 2.7 | 3.0 |

The elections are late, so the nodes cause at least part of it. Peers probably queue behind the clients' handshakes, but no profile was
taken. `journal/decisions/consensus/restart-time.md` has 0.4 to 1.0 s with one recorder at 200/s, and after a kill instead of a power loss. In run 5, whose logs are short,
the plain restart took 1.0 s, so the amount of replayed log may matter. The one with a wiped disk took 3.1 s from the moment that both intact nodes listened.

The 400 clients' slow refusals occurred during splits too, and took up to 2.0 s in run 5. In the one split examined, their machines were 2 to 9% idle.

**5. A client's shedder can hold retrying callers for 4 s.** `journal/decisions/runtime/load-shedding.md` has the fix. In run 3 one recorder had 1,944 late begins, nearly all in two episodes
of a few seconds, and at least 193 gave up after 2.5 s. The first had no fault on its links. Its begins slowed to 100 to 200 ms, it shed them, and the
retries grew to 15,000/s. Each refusal is a task on the event loop that is already behind, so a refusal took 26 to 56 ms and an admitted begin up to 1.8 s. Probes
from the same process, which bypass the library, took 10 ms, and 52 ms at most. In the second episode the recorder's own arrivals were also up to 2.3 s late.

That machine lost about 5% of its time to the hypervisor, and the recorder that lost 0.2% never shed. So the assumption about the CPU is
doubtful here, but the retries amplify the delay. Refusing in the caller's thread was untried.

**6. One blocked link between two nodes stops most commits of some clients.** For those 7 s, two of three recorders committed under 30%
of their usual rate, while begins took under 0.8 s. No promise covers this. The likely cause is that a home leader and a resource leader
on the two ends both keep their majorities, and cannot reach each other. `journal/decisions/runtime/reconnection.md` confirms and fixes that.

Schema changes, PostgreSQL and MariaDB are outside this check, so it says nothing about the verification of definitions at commit beyond
an unchanged SQLite table.

## After the work on reconnection and shedding

A new checker repeated the check after relaying, the deduplication of deliveries, heartbeats in long turns, write spacing, the new shedding
and phase two's slow start. **No wrong answer was found, and findings 4 and 6 are fixed. The two-second bound was missed twice** (findings 8
and 9), and one slow instance can throttle phase two (finding 7).

### Method

The machines and clients are those of run 4, with a round trip of 1 to 3 ms. `check_many_clients.py` judges every attempt of the 400 clients after
a warm-up of 10 s; their outcomes were not checked. Times after a restart count from the moment that two intact nodes listen.

- **Run 6**, commit be3ab20, 400 s, one fault at a time: two isolated nodes, two splits with clients in the minority, two one-way splits, a blocked link,
  two pauses, a kill, power loss of one node and three times of all (once with a wiped disk), and a destroyed and replaced machine.
- **Run 7**, the same server and client code, 240 s, a snapshot every 256 KiB, overlapping faults: power loss of the relaying node during a blocked link, a link
  blocked one way, starved recorders, 5% loss with duplication, reordering and moving splits, all disks at 30 operations/s until a power loss, and another with a wiped disk.
- **Run 8**, that code, 210 s at 40,500/s, of which 36,000 are empty: a blocked link, a 15 s pause, a minority with clients, and two power losses of all
  nodes, one with 113 MiB of log and one with a wiped disk. One recorder's history is void: its disk was capped, and it exited on a `TccStoreException`, which it now records.
- **Run 9**, that code, 95 s: see the pending actions below.
- **Run 10**, commit 73a6886, which changes relaying and shedding again, 90 s: a blocked link, a minority with clients, a pause and a power loss of all nodes.
  Its 366,135 transactions passed every check, with begins within 0.86 s and refusals within 785 ms. So did `run-locally`.

| Promise | Run 6 | Run 7 | Run 8 |
|---|---|---|---|
| One outcome | Holds: 1,713,969 transactions, 1,258 replies unknown | Holds: 1,002,896 and 3,348 | Holds: 591,505 and 434 |
| Confirm or cancel | 141,859 actions, of which **8,018 failed the check** (below) | Holds: 78,206 | Holds: 46,845 |
| Majority before the reply | Holds: a minority confirmed none of 192,641 begins (below) | No outcome changed | Holds: 311,519 |
| Timeouts | Holds: 34,249 abandoned, 21,337 late commit requests | Holds: 20,232 and 17,679 | Holds: 11,904 and 7,825 |
| Lock exclusion | Holds: 1,177,661 write locks, 3,199,585 reservations | Holds: 653,720 and 1,794,488 | Holds: 386,034 and 1,072,822 |
| Lower bound | Holds: 175,671 debits refused | Holds: 104,275 | Holds: 65,048 |
| Replaced leader | Holds: 71 of 71 late batches refused | Holds: 38 of 38 | Holds: 14 of 14 |
| No undo record or lock remains | Holds | Holds | Holds, but **finding 7** |
| Begin within 2 s, in each probed group | Holds: 0.85 s | 1.999 s | Holds: 1.28 s |
| The same for the 400 clients | Holds: 1.02 s | **3.1 s: finding 9** | Holds: 1.41 s |
| The same for the recorders | 1.68 s, but **4.6 s in one: finding 8** | 1.97 s | Holds: 0.70 s |
| Refusal in a minority within 1 s | Holds: 889 ms | | Holds: 953 ms |

While no majority existed at all, refusals took up to 1.07 s, and 1.9 s on the machine of finding 8. After a power loss of all nodes, two intact
ones listened 2.7 to 5.7 s after their processes started. `run-locally` passed four times out of four on 8 cores, with begins within 1.46 s and refusals within 728 ms.

Two failures of run 6 are attributed to the check itself:

- **Pending actions.** The recorder waited for undo records, but not for confirms and cancels. The 8,018 match the tries of the last 65 s on the machine of finding 8.
  The store still had 8,337 records, and about 4,000 had finished in the seconds before the recorder exited. That cluster was gone by then, so their completion is not
  shown. The recorder now waits for actions too, within the same 30 s. Run 9 forced such a backlog by capping the recorders' disks, with delays of up to 65 s,
  and cut the power of all nodes and wiped a disk meanwhile. All 32,863 actions finished, and its 393,257 transactions passed every check.
- **Ten begins in a minority.** I first took a split's start from heartbeats between nodes and clients, which do not show the links between nodes. The ten ended
  within 30 ms of that time, while the split was still being installed. The interval now starts when the installation had returned, 150 ms later.

### Findings

**7. One slow instance can keep all of a database's phase two.** After a 6 s split of run 8 had healed, three of a recorder's six databases applied one batch
every 4.1 s instead of about 250, for 41 s, until the next fault replaced their leaders. Undos kept their locks, and that recorder's commits fell from 1,130 to 660/s.
Two healthy instances were running. `PhaseTwoDispatcher` prefers the instance that last succeeded, and `PhaseTwoPacer` sets the timeout to four times that batch's
latency. So once timeouts have doubled beyond 4 s and the delayed instance succeeds, it never loses its preference. Nothing is lost, but the brief allows a delay only
while a database is down.

**8. Finding 5 is reduced, and still occurs on a machine that lacks CPU for long.** Ten seconds of deliberate starvation shed no begin: beside 96 busy processes
or 32, a begin took 0.55 s at most; stopped for 300 ms of every 500, 1.86 s; during and after confinement to two or four cores, 1.97 s. But in run 6 the hypervisor took 8 to 35% of one recorder's machine for 200 s.
It had 15,893 late begins in two episodes. In one, 9,132 attempts were shed and 37 callers gave up; in the other nothing was shed. A single call took at most 1.3 s, and the
recorder's own arrivals were seconds late, so this is outside the stated assumption about the CPU.

**9. Packet loss together with moving splits delays a begin by 3.1 s.** With 5% loss and 10% reordering on every node, and a different node isolated after 2 s, 225 attempts of the 400
clients ended over 2 s after their arrival, and 32 callers gave up. A majority was connected throughout, although not the same one. Refusals took up to 1.34 s. The stated assumptions
exclude neither loss nor a changing majority explicitly.

Reading aad3413, f6a4ab1, 20dfc11, 574582d, 3a945a5, cc2d7bf, 9c72ad7 and 9387b21 found no safety error. A heartbeat in a turn ends its round, so a later read barrier needs a later
response. A repeated acknowledgement equals a delayed one, since a term has one sequence of deliveries.

### Two changed tests

- **`RoutingTest.slowRepliesAreShedButNotJustAfterAFailover`** (3a945a5) is as strict about the grace period: it fails with 8 s and with 13 s. It was weaker about the threshold, because
  its round trip of 600 ms is far above the documented 240 ms: an exempt delay of 450 ms instead of 200 passed the whole class. f3ce36f adds a case at 300 ms, which fails for 300 and 450.
- **`ClusterProber`** (c7f93fe) is as strict about locks. It repeats only a begin, only after `OVERLOADED`, and for 20 s at most. The lock is still requested once, and any other result
  than success is still a violation. It no longer notices shedding that outlasts the load by under 20 s, which was never its subject.

## After the fixes for findings 7 and 9

A third checker repeated the check on 76d8ac9. **No wrong answer was found. Moving splits exceed the two-second bound without
any packet loss** (finding 10).

### Method

The machines and clients are those of run 6. The hypervisor took 1 to 14% of each machine's time in run 11.

- **Run 11**, 420 s, one fault at a time: those of run 6, with two power losses of all nodes, one with a wiped disk.
- **Run 12**, 275 s, no loss: four sequences of six splits, which move to another node after 2 s or 5 s, and cut it off from its peers or from
  everything. Then three splits of 6 s with all recorders in the minority.
- **Run 13**, 40 s: three splits 2 s apart, with 5% loss, 10% reordering and 2% duplication on the nodes. Its 157,268 transactions passed every
  safety check. Begins of the 400 clients took up to 3.09 s and refusals 1.21 s, as in finding 9.

| Promise | Run 11 | Run 12 |
|---|---|---|
| One outcome | Holds: 1,809,168 transactions, 871 replies unknown | Holds: 1,172,712 and 974 |
| Confirm or cancel | Holds: 151,972 actions | Holds: 95,835 |
| Majority before the reply | Holds: a minority confirmed none of 180,207 begins | Holds: 324,492 |
| Timeouts | Holds: 36,826 abandoned, 20,056 late commit requests | Holds: 23,535 and 14,683 |
| Lock exclusion | Holds: 1,266,427 write locks, 3,419,442 reservations | Holds: 800,724 and 2,174,196 |
| Lower bound | Holds: 183,710 debits refused | Holds: 121,473 |
| Replaced leader | Holds: 70 of 70 late batches refused | Holds: 152 of 152 |
| Phase two | Holds: at least 128 batches per database in 10 s | Holds: 60 |
| Begin within 2 s, in each probed group | Holds: 1.17 s | **2.14 s: finding 10** |
| The same for the 400 clients | Holds: 1.25 s | **2.85 s: finding 10** |
| The same for the recorders | 1.35 s, but **2.71 s in one: finding 11** | Holds: 1.74 s |
| Refusal in a minority within 1 s | Holds: 909 ms | Holds: 832 ms |

`run-locally` passed with 13,906 transactions, begins within 0.78 s and refusals within 721 ms. Simulator seeds 1 to 100,000 passed.

`repeated_failover.toml --scale 0.1` exited with 0 on five 8-core machines with SQLite: `failover_p99_ms` 1,192, `failover_commit_share` 1.0 and
`max_refusal_ms` 633. It judged only 92 of its 100 trials, because eight pauses began before the previously killed node was back, and the
report does not point that out. These are the values of `failover_begin_ms`:

| Fault | Trials | Median | Worst |
|---|---|---|---|
| `kill` | 34 | 117 | 231 |
| `pause` | 25 | 444 | 569 |
| `partition_from_peers` | 33 | 715 | 863 |

### Findings

**Finding 7 did not recur** in eleven cases of a recorder in a minority, with six databases each. There is no positive control: pausing a
recorder for 3.5 to 8 s did not reproduce it on the older code either.

**10. Splits that move every 2 s delay a begin by up to 2.85 s without packet loss.** That happened around two of ten moves. In one, 11 attempts of the
400 clients ended over 2 s after their arrival, and a refusal took 1.11 s. Nine groups got their leader 1.6 to 1.9 s after the move, against 0.4 s after
the next two, and the worst wait continued through the next move. In the other, one recorder's probes of a group failed for 2.14 s. With moves
every 5 s, the worst begin took 1.32 s.

The cause is not established. A peer connection is closed after 2 s without a response, so one that survives a slightly shorter split probably waits for TCP's
retransmission backoff, which 76d8ac9 does not address. The 3.1 s in `docs/concepts/guarantees.md` is accurate, but excluding loss does not make the bound true.

**11. One recorder started 1,263 begins late, up to 2.7 s after their arrival.** It was one episode during the blocked link. The calls took 0.57 s at most, none
was refused, and probes from that process took 65 ms at most. The delay came before the call, in the recorder's dispatch of arrivals, while the hypervisor
took 8 to 24% of its machine. That resembles finding 8. The other four machines' begins took 0.12 s at most.

### Is the check strict enough?

- **Waiting for actions** is as strict as before: the deadline is the same 30 s, and an unfinished action is still a violation.
- **Starting a minority interval when the installation has returned** is sound, but weaker. On this larger cluster that was about 0.25 s after the
  links were cut, and at times 2 s, which omits the period in which the old leader still leads. Run 12 instead starts 30 ms after the last
  datagram that the node received from a peer, with one sent every 2 ms. Nothing was confirmed in those intervals either.
- **No check could fail on finding 7.** `check_phase_two_progress` now requires ten batches per database in every 10 s with a majority. It has not
  been run on a history that has the defect.
- **`ManyClients` did not record a begin that never completed.** It now writes `NO_REPLY`. Runs 12 and 13 had none.

## After the fix for finding 10

Another checker, who wrote none of the code, ran commit 951b983 once. **Run 14** lasted 310 s at 8,500/s, with three recorders and 400 clients on the
JDK's TLS, on eight 8-core virtual machines with fsync and a round trip of at least 3 ms. It began with five series of splits, in which the isolated
node changed 21 times, after 1.2, 1.6, 1.8, 2 or 3 s. Then came two minorities with clients, a blocked link, a pause, a power loss of one node,
and two of all nodes, one with a wiped disk. No packet loss was added.

| Promise | Run 14 |
|---|---|
| One outcome | Holds: 1,317,898 transactions, 821 replies unknown |
| Confirm or cancel | Holds: 109,398 actions |
| Majority before the reply | Holds: a minority confirmed none of 150,189 begins |
| Timeouts | Holds: 26,650 abandoned, 14,962 late commit requests |
| Lock exclusion | Holds: 913,845 write locks, 2,469,519 reservations |
| Lower bound | Holds: 137,352 debits refused |
| Replaced leader | Holds: 181 of 181 late batches refused |
| Phase two | Holds: at least 91 batches per database in 10 s |
| Begin within 2 s, in each probed group | Holds: 1.07 s |
| The same for the 400 clients | **3.22 s: finding 12** |
| The same for the recorders | 1.07 s, but **2.39 s in one: finding 13** |
| Refusal in a minority within 1 s | Holds: 848 ms |

After a power loss of all nodes, no begin waited over 1.20 s once two intact nodes listened. `run-locally` passed with 13,458 transactions, begins within 0.53 s and
refusals within 723 ms. This build of `ManyClients` predates `NO_REPLY`, so a begin of the 400 clients that never completed would have been missed.

### Findings

**12. Splits that move in under 2 s still delay a begin by up to 3.22 s.** On one of the two machines with 200 clients, 220 attempts ended over 2 s after their
arrival, and a refusal took 1.43 s. No caller gave up. All arrived after the run's second move, and the next two moves followed after 1.6 and 1.2 s. The other
machine's worst begin took 1.71 s, and the worst in the later series took 1.62, 1.05, 0.88 and 0.82 s.

The slow elections of finding 10 did not recur: 17 moves caused elections, and each ended within 0.51 s. But that machine's begins resumed only 0.4 to 0.8 s after
the elections, so some clients probably had not reached the new leader when it was isolated. Why they were slow is not established. One node led all 12 groups
by then, so every client changed its leader at each move, and the machine's idle CPU fell to 4%. That and the faster later series suggest TLS handshakes before JIT compilation.

**13. Finding 11 recurs without stolen CPU.** One recorder had 662 late begins in one episode, 6 s after a pause had ended and with no fault in force. It started
them up to 2.38 s after their arrival. The calls took 0.68 s at most and none was refused. Its machine was about 20% idle, with at most 1% stolen, and no GC pause exceeded 28 ms.
The other two recorders' begins took 52 ms at most. So the hypervisor does not explain this delay. Whether the recorder or the client library blocked the dispatch is not established.

## After the rewrite of admission, batching and phase two

A checker who wrote none of the code repeated the check. **No wrong answer was found, and finding 12 did not recur. The new admission control misses
the two-second bound after an outage** (finding 14).

### Method

The machines, clients and rates are those of run 14, with a round trip of at least 2 ms. Minority intervals come from datagrams sent every 5 ms, narrowed by 30 ms at each end.

- **Run 15**, 428159c, 110 s, a rehearsal: one series of moving splits, a minority with clients, a pause, and a power loss of all nodes.
- **Run 16**, e6ddb54, and **run 17**, 092e709, 330 s each: three series of six splits that move every 1.2 to 1.6 s, two minorities of 6 s with a recorder and 200 clients,
  a leader paused for 5 s, a power loss of one node, a destroyed and replaced machine, and two power losses of all nodes.

In run 16, one move came 0.4 s late, and the last power loss came as the load ended, so it tested only durability. The run's first start is void: one coordinator never received the build.

| Promise | Run 16 | Run 17 |
|---|---|---|
| One outcome | Holds: 1,419,806 transactions, 1,202 replies unknown | Holds: 1,410,001 and 801 |
| Confirm or cancel | Holds: 111,109 actions | Holds: 109,653 |
| Majority before the reply | Holds: a minority confirmed none of 116,501 begins | Holds: 116,083 |
| Timeouts | Holds: 28,192 abandoned, 16,311 late commit requests | Holds: 27,735 and 15,913 |
| Lock exclusion | Holds: 934,588 write locks, 2,512,777 reservations | Holds: 926,329 and 2,493,578 |
| Lower bound | Holds: 137,966 debits refused | Holds: 134,990 |
| Replaced leader | Holds: 56 of 56 late batches refused | Holds: 55 of 55 |
| Phase two | Holds: at least 37 batches per database in 10 s | Holds: 15 |
| Begin within 2 s, in each probed group | Holds: 1.55 s | Holds: 1.39 s |
| The same for the 400 clients | Holds: 1.55 s | Holds: 1.67 s |
| The same for the recorders | **2,183 late: finding 14** | **13,390 late: finding 14** |
| Refusal in a minority within 1 s | Holds: 863 ms | **1.21 s: finding 18** |

The workloads ran unchanged, with SQLite and TLS, on other 8-core machines. None had a safety violation. Times are in ms.

| Workload, scale, machines | Commit | Exit code | `max_begin_ms` | `failover_commit_share` | Other figures |
|---|---|---|---|---|---|
| `repeated_failover.toml`, 0.1, 6 | 428159c | 0 | 1,245 | 1.0 | 89 of 100 trials judged |
| The same | e6ddb54 | 0 | 957 | 1.0 | 98 judged; `failover_p99_ms` 826 |
| The same, with class data sharing | e6ddb54 | 0 | 948 | 1.0 | All 100 judged; `failover_p99_ms` 797; refusals within 629 |
| `mixed_faults.toml`, 1, 21 | 428159c | 0 | 1,403 | 0.997 | Commit share 0.981, against a bound of 0.98 |
| The same | e6ddb54 | 0 | 1,372 | 0.998 | Commit share 0.987; `failover_p99_ms` 2,263; p50 276 |
| `checkout_faults.toml`, 0.1, 6 | e6ddb54 | 0 | 130 | 1.0 | Commit share 1.0 |
| `failover_backlog.toml`, 1, 21 | 092e709 | **1** | 969 | 0.9996 | 301,063 branches drain in 4.5 s without a repeat, at a p99 of **1,091**; unrelated p99 **1,144** |
| `flash_sale.toml`, 1, 21 | 092e709 | **1** | 629 | | **5.3** sales/s with exclusive locks, and a reply p99 of **699**; unrelated p99 **857** before the sale and **816** in it |

A trial is judged only if the node that was killed before it has restarted within 3.5 s. That is why one copy's coordinators had a class data sharing archive
(`-XX:SharedArchiveFile`). Its median and worst times to a begin were 102 and 183 ms for a crash, 394 and 543 for a pause, and 713 and 948 for an isolation.

Simulator seeds 8,000,001 to 8,100,100 had one failure on e6ddb54 (finding 17), and all passed on 092e709.

Not covered: promise 8, since the recorder issues no reads; PostgreSQL and MariaDB; the mutations of `journal/decisions/verification/simulator.md`; elections in ten minutes at peak; and later commits, such as
the batched undo of 9a7df2d.

### Findings

**14. After an outage, a client whose callers retry is refused with `OVERLOADED` for seconds.** [overload.md](../runtime/overload.md#the-backlog-of-an-outage) has the later fix of this and of finding 18. A recorder offers 1,500 transactions/s through one client, with a thread per
caller, and each caller retries every 50 ms for 2.5 s. So about 3,750 callers are waiting when an outage ends.

| Run | Event | Late begins |
|---|---|---|
| 15 | A minority healed | 72,293 in one recorder, for the remaining 65 s. Mostly 100 to 250 begins/s were admitted, while its machine was 22 to 34% idle |
| 16 | All nodes restarted | 2,132 in three recorders, which arrived in the first 1.7 s; 151 callers gave up |
| 16 | Moving splits | 51, the worst after 2.08 s |
| 17 | All nodes restarted, twice | About 13,300, which arrived for about 10 s in the worst case; about 9,900 callers gave up |
| 17 | A minority healed | 87; none gave up |

After run 15, 5a33def made the client refuse surplus begins in the calling thread. The minute-long episode did not recur. Run 16 suggested that only a short transient remained,
which was wrong: run 17 has the same admission code. During its episodes the recorders' machines were 4 to 37% idle and spent up to 69% of their time in the kernel, and the restarted
coordinators were 8 to 63% idle. Probably the retrying threads delay the branches of their own process, the leader takes that for congestion, and its window stays small. That
loop is inferred; the window was not recorded. In run 14, no begin waited over 1.20 s after such a restart, so this is a regression.

**15. A late duplicate of a batch reports a conflict.** Once another instance has applied the order and its barrier is deleted, the duplicate finds no row and reports lost data. All 142 such
reports of run 16 came from the instance that delays its batches. The leader ignores a report for a completed batch, and logged no conflict. So `check_phase_two`, which failed on this in run 15,
was wrong. It now accepts that one cause, and only if the audit table shows that the order was applied before the batch started. Someone other than its author reviewed the change.

**16. A starting instance caused a false alert that asked for `quorate resources rebind`**, 8 times in run 15 and 12 times in run 16. Other instances had advanced the checkpoint that it claimed. 42c5fb1
fixed it, and run 17 had none.

**17. Seed 8,097,296 violated `NoFalseMissingRecordAlert`.** The first delivery of a cleanup stalled, its repetition deleted the record, and the first delivery's report of a missing record then
reached the leader first. No data was wrong. 5b1b307 fixed it.

**18. Fourteen begins were refused after up to 1.21 s.** They started in the last 0.1 s of a minority, and got `OVERLOADED` 1.1 s after it had healed. So the refusal came from admission
control and not from the minority, but `check_minority` counts it, and is unchanged.

## Through JPA, and after the work on threads and replication

A model that wrote no product code repeated the check after shared threads, the fastest quorum, combined debits, overlapped acquires and new admission rules.
**No wrong outcome or row was found. The two-second bound is still missed at peak when one node is down and a second loses a third of its CPU** (finding 20).

### How to record JPA

| Option | Verdict |
|---|---|
| Audit triggers, as on SQLite | A trigger changes the wrapper's path, and the server's clock is not the recorder's |
| Only the sum of all balances | It names no culprit, and cannot judge an account without a version, where a lost update is legal |
| Each row stores the id of its last write, and each branch records the id that it read | Chosen. It shows a lost update, and a write that is based on an undone one |

`check_corruptions.py` now runs after each local check. It applies 17 corruptions to a SQLite record and 20 to a JPA record, three of them for `check_conflicts`, and each is reported.

I assumed that a second branch on a row would take the overlapped path. JFR's method timing counted no such commit, because that branch also inserted a ledger entry, which needs a new lock.
Without the entry, a variant that raced a rollback against half of those branches had 4,568 overlapped commits and no wrong row. One group took 2.04 s to begin there, at a load average of 53.

### Method

Three coordinators, two SQLite recorders at 1,500 transactions/s each, two machines with 200 clients at 2,000/s each, and the JPA recorder at 200 transfers/s. Each has a virtual machine of 8 cores;
TLS, fsync on, a round trip of 2 to 3 ms. PostgreSQL 15 and MySQL 9.6 run beside Hibernate 7.4, and each is killed once.

- **Runs 18 and 19**, 93a0933 and 8d7d401, rehearsals of 175 and 135 s: no violation, and begins within 1.14 s.
- **Run 20**, 6310d92, and **run 21**, 1d2bf20, 370 s each: three minorities of 6 s with clients, two series of six moving splits, two one-way splits, three pauses, two power losses of one node
  and two of all, a wiped disk, and a destroyed and replaced machine. In run 20, whose last pause came after most of the load, every safety check held, and one recorder had late begins (finding 23).

| Promise, in run 21 | SQLite | JPA |
|---|---|---|
| One outcome | Holds: 1,058,404 transactions, 4,178 replies unknown, 67,974 actions | Holds: 117,442 and 55; 3,069 overlapped commits, 1,157 groups of combined debits |
| Majority before the reply | Holds: 85,231 begins in a minority, and 112,112 of the 400 clients. One false report: finding 24 | Holds: 6,735 |
| Timeouts | Holds: 21,269 abandoned, 14,738 late commit requests | Holds: 2,365 and 1,751 |
| Lock exclusion | Holds: 594,319 write locks, 1,584,364 reservations | Holds: 152,892 write locks |
| Lower bound | Holds: 87,076 debits refused | Holds: 3,019 |
| Replaced leader | Holds: 39 of 39 late batches refused | Holds: 9 of 9 |
| Begin within 2 s | Holds: 1.45 s, and 1.53 s for the 400 clients | Holds: 1.27 s |
| Refusal within 1 s | Holds: 742 ms, and 969 ms for the 400 clients | Holds: 721 ms |
| Phase two | Holds | Holds |
| No write based on an undone write | | Holds: 15,040 branches read one, and none committed |

Findings 14 and 18 did not recur. `run-locally` passed on both commits, with and without `--jpa`; on 1d2bf20 begins took up to 1.64 s, at a load average of 35.

The workloads ran unchanged, with SQLite and TLS, on 8-core machines that were not selected. None had a safety violation. Times are in ms.

| Workload, scale, machines | Commit | Exit code | `max_begin_ms` | `max_outage_ms` | `failover_commit_share` | Other figures |
|---|---|---|---|---|---|---|
| `mixed_faults.toml`, 1, 21 | 1788e73 | **1** | **3,131** | 1,043 | **0.475** | Commit share **0.947** |
| The same | 6310d92 | 0 | 1,166 | 785 | 0.995 | 0.996 |
| The same | 1d2bf20 | **1** | **4,079** | **2,404** | **0.818** | **0.979** |
| `repeated_failover.toml`, 0.1, 6, twice | 8d7d401 | 0, 0 | 770, 833 | 714, 715 | 1.0 | 92 and 91 of 100 trials judged |
| The same | 6310d92 | **1**, 0 | 995, 745 | **2,114**, 716 | 0.99996, 1.0 | 84 and 87 |
| The same | 1d2bf20 | 0, 0 | 754, 704 | 713, 701 | 1.0 | 94 and 95; refusals within 632 |

The other trials began before a killed node was back, and so had no majority. After the power loss of all nodes, the first second with 90% of the goodput began about 4, 5.2 and 5.9 s after a majority listened.

Not covered: the Spring starter, MariaDB, a crash of the initiator's process, a database's power loss or failover, and a lock on one row that guards a read of another. A trial by another model found a lost update
of that last kind on MySQL, which cee1272 fixed; this check had passed with that bug.

### Findings

**19. `EntityManager.find` returned null for a row that exists.** The wrapper borrows its connection at the first statement, so a pool timeout surfaced inside `find`. On PostgreSQL, Hibernate then marks the transaction
for rollback and swallows a connection error. Nothing could commit, but a service would answer "not found". bfb7664 reports it as a rollback, and 449 later timeouts returned no null.

**20. At peak, a node that loses CPU time can collapse the cluster.** On 1788e73, one with 21 to 29% stolen kept four groups for 25 s. 130,000 transactions were open, and timed out instead of being refused.
[overload.md](../runtime/overload.md#one-slow-node) and [leadership-by-load.md](../operations/leadership-by-load.md#while-a-member-is-unreachable) have the fixes, after which a run with up to 20% stolen passed.

**It is reduced, and not fixed.** On 1d2bf20, node 3 was paused 2 s after node 2 had begun to listen. Node 2 was cold and lost 25 to 41% of its CPU, and node 1 stepped down six times for lack of its responses.
Goodput was under half for most of 10 s, and then recovered by itself. The documented CPU assumption excludes this case, but the brief does not. That commit lets a node listen earlier, and one run cannot show whether that contributed.

**21. One branch's idle-in-transaction timeout marked PostgreSQL as unreachable**, which failed 69 branches. dc3f984 fixed it.

**22. A restarted node led groups before it listened.** Its outbound links already worked, and it waited to apply its latest commit index, which under load it rarely reached. When another node was paused, groups were
transferred to it that no client could reach: in 7 of 68 restarts, for up to 5.7 s. Begins moved to other groups, so only `max_outage_ms` showed it, in one of four runs. After 1d2bf20 it happened once in 68 restarts, for 0.16 s.

**23. The recorder stalled itself a minute after an outage.** In run 20, one recorder had 1,194 late begins just as the replaced node started, which I first suspected. But both recorders started their own arrivals late, 61 s after the
last outage. The threads that had piled up during it were expiring from a cached pool. In an experiment with one outage, two recorders had that pool and two kept their threads:

| Pool | Threads, 61 to 66 s after the outage | Longest delay of an arrival | Longest begin |
|---|---|---|---|
| Cached | From 5,800 to 2,300, and from 5,300 to 2,000 | 2.9 s, 0.21 s | 2.9 s, 0.23 s |
| Keeps its threads | | 0.04 s, 0.06 s | 0.11 s, 0.25 s |

The recorder now keeps them, and another model reviewed that change. This may also explain findings 11 and 13. After the stall the client was refused with `OVERLOADED` for about 3 s more, as a service with such a pool would be.

**24. `check_minority` reported one confirmed begin in run 21, because my fault file was wrong.** It started the interval 30 ms after the node last received a datagram, but a peer still received the node's datagrams
15 ms after that reply. The cluster knew the transaction after that node had been destroyed, so a majority had saved it. An interval should start only when both directions are silent.
