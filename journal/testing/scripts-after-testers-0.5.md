# The reproduction scripts after the testers' fixes of release 0.5

A model ran all 369 scripts of earlier bugs while the fixes after 5a5b47f4 landed. Twelve failed, and none of them was traced to a regression. The scripts are kept outside this repository.
Five ran at a time, at a low priority, on 22 of 32 shared cores, over loopback. The load average was 17 to 225, so the runs say little about time bounds.

| Set | Scripts | Held in the first run | Failed |
|---|---|---|---|
| limits | 24 | 22 | limits/known-K25, limits/known-K38 |
| migrations | 23 | 21 | capture/known-K7-backfill, capture/known-K31 |
| operations | 15 | 15 | |
| prepared | 47 | 45 | cluster/04, cluster/13 |
| reads | 34 | 32 | counters/known-K1, counters/known-K26 |
| spring | 28 | 28 | |
| Bugs of release 0.2 | 198 | 194 | mysql/18, operator/16, operator/19, raft/03 |

## Commits

| Commit | First runs | Second runs of scripts that had held |
|---|---|---|
| 04aceb44 | gateway, capture, counters, vendors, starter, 3 of shop | |
| d5dc5eeb | 4 of shop, cluster, 2 of input | |
| d377031b | 11 of input, spring, postgresql, 10 of mysql | |
| 714f5b53 | 19 of mysql, suspected, 5 of operator | |
| a0286809 | 18 of operator, 12 of protocol, 5 of limits | |
| 2fb39174 | 1 of protocol, 7 of limits, core, history, stress, 6 of raft | |
| af8d6fc8 | 3 of raft, record, sale | All 24 of gateway and all 26 of starter held |
| ed3f1415 | | 21 of capture and 7 of counters held |

The other scripts did not run again, although the lock queues, the wrapper and the event relay changed after the first runs of many.

## Every failure, and every further run

| Script | Failure | Cause | Further runs |
|---|---|---|---|
| cluster/04, cluster/13 | `commit()` throws `CommitNotVisibleException` while no instance of the prepared resource runs | Outdated by 51f65923 | Copies that require this exception held at d377031b |
| raft/03 | The restored group stays recovering and has no leader, instead of halting. Both balances are right | [Outdated](../bugs/actions/k9-undetected-disk-loss.md) by the witness file of 3378aef1 | It held at 5a5b47f4, and failed again at af8d6fc8. There, a copy held that accepts three recovering voters, and also with `--without-witness-files`, which requires the halt |
| counters/known-K26 | The slowest branch took 4,618 ms, against 3,000 | Probably the busy machine | Side by side at a load average of 70, both failed: 4,219 ms at 5a5b47f4 and 4,693 ms at a0286809 |
| limits/known-K25 | The backlog fell from 67,092 to 3,223 at best, against 2,000 | Probably the busy machine | Side by side at a load average of up to 78, both failed: 2,514 at 5a5b47f4 and 2,493 at 2fb39174 |
| limits/known-K38 | A begin took 2,333 ms after a restart | [An open bug](../bugs/coordinator/K38-slow-begins-after-restart-on-busy-cores.md) | None |
| capture/known-K7-backfill | An outside backfill keeps an undone value, in 5 of 5 cases | A known issue | None |
| capture/known-K31 | The undo in a table without a key is a conflict on MariaDB and MySQL, in 2 of 6 cases | A known issue | None |
| counters/known-K1 | The query of the reservable column shows undecided debits | Outdated before | The adapted copy held at 04aceb44 |
| mysql/18, operator/16, operator/19 | Only the case `new-unique-index`; the deferred credit; the refused client of release 0.1 | Outdated before | None |

**counters/known-K26 and limits/known-K25 have no pass on this code.** Both [held at 82029cb1](checks-after-speed-work-0.5.md), the first only in its second run. Run them on an idle machine.

input/02 held unchanged at d5dc5eeb, and [its adapted copy](second-reading-of-memory-tests.md) held at 714f5b53.
[The patch](adapted-scripts-0.5.patch) has all adaptations. Nobody else has read those of cluster/04, cluster/13 and raft/03.

Another model read the adapted cluster/04, cluster/13 and raft/03. All keep their checks of the data. raft/03 also accepts a group without a leader whose voters all recover, which answers no more than a halted one.

`verification/rolling-upgrade` from 56d60d96 to 3e7113e6 passed at 100/s and a load average of about 65: 6,863 of 6,863 checkouts committed, the longest gap was 298 ms, and the databases agreed. Two earlier runs had failed at load averages of 100 to 200.

At f309d918 and a load average of 23 to 45, counters/known-K26 held. **limits/known-K25 failed again.** Its backlog fell from 64,874 to 6,700 in 30 s, and then stayed between 5,240 and 18,234, against a bound of 2,000.
Meanwhile about 5,000 branches arrived per second, and the oldest command was at most 2 s old. So that backlog is bounded, but the script's bound is not met.
