# Checks after the speed work of release 0.5

A model ran the simulator, the reproduction scripts of earlier bugs and the rolling upgrade after the speed work and the fixes beside it (156da38d to 46384368).
No run showed a new lost commit or wrong answer, and no failure was traced to these commits. The scripts are kept outside this repository.

All runs shared one machine with 32 cores, over loopback. The load average was 200 to 300 during most runs at 82029cb1, so they say little about time bounds.

| Check | Commit | Result of the first run |
|---|---|---|
| `bin/quorate simulate --seed 48000001 --count 20000` | 82029cb1 | All passed: 240,694 faults, 2,456,036 transactions, digest `8f04603dabecfcef`. So did the 200 seeds from 48100001 |
| The [198 scripts of earlier bugs](regression-scripts-0.4.md) | 82029cb1 | 186 held. Three are outdated (operator/16, operator/19, and only the case `new-unique-index` of mysql/18). Nine more failed |
| The 84 scripts of the worst bugs of release 0.4 | 82029cb1 | 81 held. counters/known-K1, input/02 and sale/01 failed |
| 80 of the other 87 scripts of release 0.4's bugs | 82029cb1 | 77 held. capture/02, counters/known-K26 and vendors/13 failed |
| spring/01 and starter/01 | eb34452a | Both held |
| `verification/rolling-upgrade` from 56d60d96 at 100/s, while the load average fell from 50 to 16 | eb34452a | Passed: 8,648 of 8,648 checkouts committed, the longest gap was 322 ms, and the databases agreed with the responses |
| 57 scripts for Spring, events and generated keys | 3cc212aa | All held |
| 28 scripts with `lock` or `snapshot` in their names, or about lock records | 46384368 | 27 held. history/05 failed |

In the upgrade's step `instances`, the p99 latency was 1,721 ms, against at most 415 ms in the other steps. The check has no bound for it, and no control ran.

## Every failure, and every further run

A further run is at 82029cb1 unless the cell names a commit. Each control ran once at 156da38d, beside the second run except for input/02.

| Script | First run | Further runs | Control |
|---|---|---|---|
| history/05 | Harness error: the node did not listen within the client's 10 s | Held. At 46384368 the same error, at a load average of 70 | Held |
| mysql/05, mysql/14, mysql/24, suspected/known-K22-c, capture/02 | A group did not answer within the begin timeout of 700 ms | Each held | Each held |
| mysql/11 | Harness error: a group did not answer in 7 s | Failed with a correct result, see below. Held at 46384368 | Held |
| core/09 | Harness error: node 1 did not become the leader within 60 s, before the fault | Held | Held |
| core/11 | An unrelated transaction took 2,496 ms, against a bound of 2,000 | Held | Held |
| spring/05 | Harness error: a service's port was in use | Held, also at 3cc212aa | Held |
| counters/known-K26 | The slowest branch took 4,124 ms, against a bound of 3,000 | Held, with 2,372 ms | Held, with 2,365 ms |
| vendors/13 | Harness error: it could not download Node.js 20 in its network namespace | Held at 3cc212aa, with that version installed | Not run |
| counters/known-K1 | The query of the reservable column shows undecided debits, which is documented | The [adapted copy](adapted-scripts-0.5.patch) held | Not run; it is known to fail |
| sale/01 | Missed its commit share and latency, with no safety violation | Held at 3cc212aa, while the load average fell from 36 to 19 | Not run; it is known to fail on a busy machine |
| input/02 | Harness error: the node closed the sender's connection before the move, [as before](../bugs/coordinator/input-02-waiting-amounts-are-not-counted.md) | None | Held, at a load average of 30 to 100 |

**mysql/11.** The harness starts the next step when one takes over 1.5 s. Session `b`'s first query took 10.9 s, so `a` committed first and `b` then stored 70. That is a serial order, which the script does not expect.

## What remains unexplained

- **history/05 failed in two of three runs.** Its harness connects as soon as `client.toml` exists, and `LocalCluster.start` writes that file before it formats and starts the node. A slow start is therefore the probable cause.
  The harness deletes the node's log, so a node that failed to start is not ruled out. The ten other scripts of that harness held.
- **input/02 has no pass on the new code.** Its only run was at a load average above 200, and its control ran on a quieter machine. Run it again on an idle one.
- The controls all held, but 12 runs cannot show whether the new code misses timeouts more often than 156da38d on an overloaded machine.

## Not run

capture/known-K7-backfill, capture/known-K31, gateway/known-K5-read, input/09, input/10, limits/known-K38 and record/known-K17, which did not pass at 156da38d either.

## A note on the machine

With `kernel.sched_autogroup_enabled=1`, a process that `setsid` starts gets a scheduling group of its own, and `chrt --idle` applies only inside that group. The simulator therefore competed with other runs for its first ten minutes.
Writing 19 to `/proc/PID/autogroup` lowers the group's share.
