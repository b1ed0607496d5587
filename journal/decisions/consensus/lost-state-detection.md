# Telling a crash from lost state

Status: current.

## Problem

Raft is safe only if a replica remembers what it acknowledged. A replica that may have forgotten must not vote. But a
replica that merely crashed must vote at once, or a power loss on all nodes would stop the cluster for good. Storage
has to separate the two from the files alone.

## Restored copies

These options were compared by reasoning; the chosen one is tested on the real file system.

| Evidence | Misses |
|---|---|
| Inode of the identity file | An overwrite in place; `rm -r` and `cp`, if the file system reuses the inode number. |
| Inode and `ctime` of the identity file | `rsync`, which skips the unchanged file; a restore of the log alone. |
| `ctime` of the segments | Nothing, but the node's own writes change it, and a crash leaves the recorded value behind. |
| **A marker file, new at each start, whose inode and `ctime` are in every batch header, with the segment's inode** | A block-level restore; an in-place overwrite of segments from the same run. |

We first accepted a false alarm after `chown -R` and documented it. That was wrong: Kubernetes changes ownership at every mount, so one
restart of all nodes left no group with a leader.

| Replacement for `ctime` | Verdict |
|---|---|
| Birth time alone | Misses a backup of the running node that overwrites the marker in place |
| Birth time while it equals the modification time | Detects `cp -r` in place. `cp -a` in place still leaves exactly what a crash and `chmod` leave, so no attribute can tell them apart |
| Resume if all replicas have the same log | Accepts a restore of the whole cluster, and needs every replica |
| Rename a file after every batch | Exact, but a `chmod -R` or `cp` of a running node would fail on the vanishing name |
| **That birth time, and a new marker each second while the log grows** | Chosen. A restore must create the deleted marker, which gives it a new birth time |

The renewal costs two background fsyncs per second. It newly detects `rsync --inplace` of any older backup of the same run. It newly misses
`cp -a` in place of a backup from the node's last second of writing. Markers of 0.1 recorded the `ctime` of a new file, which is its birth time.

## Restored volumes

K17 was recorded as impossible, because a restored volume equals one that lost power at the snapshot. That argument assumed that a node has no state but its volume.
Take the two histories: A and B commit while C is down, and B is restored; or B loses power at the time of the snapshot. In both, B and C start without A.

| Evidence | Verdict |
|---|---|
| Start counters or incarnations that peers store | No gain. C is down from before the snapshot, so it stores the same in both histories. If it ran afterwards, its acknowledgement table already reveals B |
| The highest position of a client or checkpoint | Built earlier. In the reproduction the only client that saw the commit is dead, and no database was told |
| Store each decision in a database or a third replica before the reply | A commit would need more than a majority, so one failure would stop it |
| After a restart, vote only once every voter has answered | Exact, but a power loss of two nodes, of which one stays down, would need a forced recovery. That is the restore's history with one fault less, so it is more common |
| The same, only if the block device's serial number has changed | Would cover a cloud volume on a new machine. Not built: we had no such devices to learn which serial numbers are stable, and a rollback in place keeps them |
| **The newest marker's number, in a file on another volume of the machine** | Chosen. It is written after the marker is durable, so it never accuses an intact directory, and costs no availability |

The file is named after the data directory's path, and has the log id and the lock file's identity, so a copy or a new format at that path is no evidence. Its directory has no setting: `quorate recover groups` must find
the same file without the service's environment, or the next start would detect the restore and void the recovery. `/var/tmp` was rejected, because `PrivateTmp` empties it at each stop.
The cost is one unsynced write of 32 bytes per second, on a background thread. An embedded node has no witness file.
The Helm chart [got a second claim for it later](../../bugs/operations/chart-lacks-witness-volume.md).

A model then started the nodes once on snapshots and mounted the original volumes again. The snapshots had raised the witness's number, so the intact volumes counted as restored, and needed a forced recovery.
A restored volume now continues in a new range of marker numbers, and each range has its own file (`MarkerWitnessTest.originalVolumeIsIntactAfterAStartOnItsSnapshot`).

**What provably remains.** If B's machine keeps nothing from after the snapshot, and no reachable process does, then every input is equal in both histories. A protocol that serves in the second one loses the commit in the first.
That covers the restore of a whole machine. A new machine is the same case unless its devices are identified, and so is a snapshot from the last second in which the node wrote.

## Torn tail or damage

A batch is written only after the previous one is durable, so any valid header after an invalid batch proves damage.
Replay therefore checks every 4 KiB boundary, and does not stop at the first bad batch. A sealed batch proves that the
next segment existed, and each header names the oldest live segment, so a deleted file at either end is noticed.

After damage, dropping everything would be safe, but it would destroy what `quorate recover` needs if this is the last
replica. Skipping the bad batch is unsafe: it may have replaced a suffix, and the entries around it would form a log
that never existed. Replay keeps the entries before the damage, and only hard states and snapshots after it.

After a failed fsync, Linux marks the pages clean. A restarted node reads the batch from the page cache, would
acknowledge it, and would lose it at the next power loss. Startup therefore writes the last batch again before syncing.

## Checking the tests

The crash and damage tests passed on their first run, which proved little, so 16 rules were broken one at a time. A single longer run of the three seeded properties, with 20,000 new seeds each,
found no failure.

| Broken rule | Failing test, among others |
|---|---|
| No fsync of a batch; no directory sync for a segment, snapshot or marker; no fsync of a snapshot | `crashAtEveryDiskOperationKeepsAcknowledgedState`, `entryLargerThanSegmentSurvivesRestart` |
| No copy of entries, or of hard state, in a checkpoint; segment number not checked | `idleGroupIsCopiedForwardAndDiskUseStaysBounded` |
| Last batch not rewritten at startup | `repeatedFaultsKeepAcknowledgedState` |
| Entries joined across damage; missing successor ignored; no empty batch at a clean stop | `damagedFileIsHarmlessOrReported` |
| Marker not checked | `restoredBackupIsHarmlessOrReported` |
| Entries before damage kept after a later snapshot | None at first; now `entriesBeforeDamageDoNotFollowLaterSnapshot` |
| The repair reuses a missing segment's number | None at first; now `crashDuringRepairDoesNotHideMissingLastSegment` |
| Segment inode not checked | None at first; now `segmentReplacedWithCopyFromSameRunIsDetected` |
