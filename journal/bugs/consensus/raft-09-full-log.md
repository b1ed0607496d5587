# A full log never drained

**Found by** a model that tested the real system (raft/09).

**Symptom.** With `max_log_bytes` = 8 MiB and a slow disk under bulk load, nothing committed again, and each node rewrote its log without end.

**Cause.** Uncommitted entries alone exceeded the limit. Each checkpoint copied them, and a follower with a full log acknowledges nothing. Also, only a batch seals a segment, and a full log prevented batches.

**Fix.** Twice the bytes of each group's last copy count in addition to the target and the limit, and a full log submits an empty batch to seal an overfull segment. Acknowledging despite a full log was rejected: it removes the bound for a follower with slow snapshots, and leaves the rewriting while no majority exists. The cost is disk space, normally at most twice `max_unapplied_bytes` per group. The script now recovers within 15 s and writes 160 MiB per node.

**Test.** `GroupStorageTest.uncommittedEntriesBeyondTheLimit*` and `oversizedSegmentIsSealed*`.

## A run without a commit for 30 s

One run on a loaded machine missed the script's limit. A model repeated it with a limit of 120 s, and confined three nodes and both clients to fewer cores from the start of the burst of 6 million locks.
The times are from the end of the slow interval until every resource commits, in steps of 5 s.

| Cores | 8 MiB log | Default log |
|---|---|---|
| 4 | 10 | 5 |
| 2 | 20, 25, 30, 40, 50 | 10 |
| 1 | 65 | 70 |
| 1, with six busy loops | 60 | 75 |

Every run recovered without a restart, and no node wrote over 180 MiB. With one or two cores, they were saturated throughout. So the miss is a lack of CPU, not this bug.
The small log adds work: a node writes snapshots of 20 to 35 MiB in all whenever it fills, and accepts no entries meanwhile.

**A wrong guess.** All 12 groups moved to another node every 2 s, which looked like transfers between full logs. But a target must acknowledge the whole log, so it has room at that moment, and fills up later.
With all logs full, the simulator has two elections in a minute (`ElectionTest.leadershipDoesNotCirculateWhileAllLogsAreFull`). A build without those transfers took 25, 30 and 30 s on two cores, so they stay.
