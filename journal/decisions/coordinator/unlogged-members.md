# Taking the home group's log off each branch

Status: superseded by [An unreachable group blocked the commits of a healthy one](../../bugs/coordinator/K30-scan-blocks-commits.md).

**Problem.** The slope of the p50 against the link delay showed about 20 round trips in series per four-branch checkout. An acquire took three:
client to resource leader, resource leader to home leader, and the home group's quorum. Syncs and votes were 8 of 19 commands.

| Option | Round trips, commands | Judgement |
|---|---|---|
| Log each sync and vote (47e0dde) | 20, 19 | Replaced |
| Receipts: a branch's id returns in a response header, and the commit lists the members | 16, 11 | Modelled and rejected |
| Accept from memory, and scan after a failover (3c3f3b5) | 16, 12 | Chosen: rules M1 to M4 |

**With receipts, a proxy's retry can commit half a checkout.** The first execution inserts the order and is granted the debit. The retry finds the order and
returns an empty receipt, so the order commits and the debit is fenced. The model had no fix. A branch that is registered in its resource group makes the commit wait.

## Differences from the model

The model had one branch and no M4.

- **Only the leader that began a transaction accepts from memory, for 500 ms.** After its member list, the transaction uses the logged path. So a scan
  covers half a second of begins, however many transactions are undecided, and a begin of format version 1 is one whose list is complete.
- **The list is a command of its own**, because a failed vote, a timeout and the age limit need it too. That makes 12 commands, not the planned 11.
- **The resource leader retains unlogged votes.** Delaying the delivery's acknowledgement would fill its window of eight and stop syncs. A partial
  acknowledgement keeps a sync from waiting for a resolve in the same delivery.
- **A new leader drops a group's deliveries until that group has reported.** R5 then needs no case for an incomplete list.
- **A non-member's vote is late if the transaction rolled back with an incomplete list.** A second scan could make it a member, and leave its barrier.
- **The report includes queued branches**, so M3 is checked when the acquire is applied, and not at each later grant.
- Marks and read validation are state of the resource group, and did not change. The lists are outside the memory budget, and bounded at 4,096 of 16 members per leader.

## Measurements

47e0dde against itself with this change: `checkout.toml`, three nodes, 12 groups, fsync on, runs alternating. The 32 cores were shared with other work.
No run had a safety violation. Latency with SQLite and TLS at 60/s, at a load average of about 25:

| p50 in ms | 5 ms link | 10 ms link | Slope of the medians |
|---|---|---|---|
| Logged | 142, 165, 153 | 235, 247, 252 | 18.8 |
| Unlogged | 119, 127, 132 | 233, 194, 203 | 15.1 |

I expected slow links to hide the machine's load, and they did not. Two earlier series, at load averages of 40 to 130, gave slopes of 29 and 21 logged, and 28 and 19
unlogged, with runs of one setting up to 3.4 times apart. The unlogged median was 15 to 33% lower in all six pairs of series and link.

| Per checkout: `memory`, 2,000/s, 1 ms link, one run | Commands | Syncs | Votes | Entries | Payload bytes |
|---|---|---|---|---|---|
| Logged | 19.0 | 4.0 | 4.0 | 3.09 | 598 |
| Unlogged | 12.7 | 0.04 | 0.66 | 1.38 | 483 |

The last vote races the commit request, and is logged when it arrives second.

| `failover_undecided.toml`: `memory`, loopback, 10 cores, one run | Undecided | Failover commit share | Begin after the kill | Worst begin | Settled/s |
|---|---|---|---|---|---|
| Logged | 147,816 | 0.99998 | 753 ms | 1,953 ms | 19,060 |
| Unlogged | 183,601 | 1.0 | 643 ms | 1,397 ms | 13,632 |

Both were overloaded, and missed the commit share and the p99 of unrelated checkouts. `mixed_faults.toml` at scale 0.03 on SQLite met every expectation.

| 40,000/s offered: `memory`, loopback, 10 cores | Settled/s | Coordinator CPU per transaction, µs |
|---|---|---|
| Logged | 30,694, 30,257, 34,247 | 142, 136, 126 |
| Unlogged | 26,382, 35,155, 23,497 | 157, 126, 169 |

I expected fewer commands to raise this rate. **The median is 14% lower**, and the ranges overlap. Only a quiet machine can tell whether that is a cost of the design.

It is kept for the latency, which every branch pays. Its known cost: while any group is unreachable, a new leader cannot commit the transactions that its
predecessor began in its last 500 ms.

## Checks

Two runs of 10,000 simulator seeds passed, from 5,000,001 and 6,000,001. Of 20 mutations, `UnloggedMemberTest` or `MembershipTest` fails for 19:

| Rule | Mutations |
|---|---|
| M1 | Accept after the append; keep a FAILED vote in memory; send no partial acknowledgement; let it accept pending syncs |
| M2 | Commit, forget or answer a sync before the scan; end it at the first report; count an earlier term's report; omit waiters; lose the flag in a snapshot |
| M3 | Accept a lower term; keep an acceptance across a scan; lose the term in a snapshot |
| M4 | Answer an unlogged vote; no repetition at a scan; none by timer; no age limit |

The survivor sends a rollback to logged members before their group's report. It appears equivalent: members enter an incomplete list only with or after some term's report, which fenced that group.

## At 150,000 per second

`checkout.toml --participants memory --rate 150000 --duration 20` ran three times each on dbde1d7 and 9a7df2d, alternately, on 32 cores over loopback with
fsync. The comparison includes the new admission and batching, so it does not give this change's own gain.

| Commit | Settled/s | p50 (ms) | p99 (ms) |
|---|---|---|---|
| dbde1d7 | 49,797; 145,612; 145,614 | 3,363; 41; 34 | 5,415; 71; 123 |
| 9a7df2d | 145,565; 145,555; 145,610 | 74; 72; 39 | 130; 181; 72 |

The new code never collapsed, and its median p50 is higher. Runs at 10,000/s with TLS on loopback and on a 1 ms link gave no comparison, because
a 42 s limit on each command ended ten of the twelve before their report.
