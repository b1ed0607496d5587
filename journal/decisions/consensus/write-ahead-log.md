# One write-ahead log per node

Status: current.

## Problem

Every consensus round waits for an fsync, and a node hosts many groups. Separate logs would compete: 12 concurrent
writers take 0.68 ms per fdatasync where one takes 0.17 ms. The log must carry about 100 MB/s, stay bounded on disk,
and replay in about a second.

## Options and measurements

All figures are from one shared 32-core virtual machine with ext4, on 2027-01-06.

A bare loop of 1,000 writes, each followed by a sync (one run each, p50 in ms):

| File | 4 KiB | 32 KiB |
|---|---|---|
| Growing | 0.336 | 0.362 |
| Zero-filled in 4 KiB writes | 0.160 | 0.178 |
| Zero-filled in 1 MiB writes | 0.159 | 0.180 |
| Zero-filled, `O_DIRECT` | 0.155 | 0.160 |
| Zero-filled, `O_DIRECT` and `O_DSYNC` | 0.120 | 0.143 |

- I expected 1 MiB fill writes to create large page-cache folios that make later 4 KiB syncs slow. They did not.
- `O_DIRECT` with `O_DSYNC` saves 0.04 ms per round, about 0.25 ms per checkout against a 50 ms budget. It needs a
  fallback for file systems without it, and it merges write and sync, which fault injection wants to separate. It was not
  built. Batches are already aligned to 4 KiB, so it needs no format change.

The real log at 97 MB/s from four loops (`StorageLoad`, three alternating runs):

| Segments | Write and sync | p50 to the callback |
|---|---|---|
| Zero-filled and recycled | 0.23, 0.25, 0.17 ms | 0.45, 0.49, 0.35 ms |
| Growing | 0.56, 0.44, 0.42 ms | 0.92, 0.78, 0.75 ms |

The rest of the latency is two thread wake-ups and the wait for the batch in progress. Saturation is 590 to 820 MB/s,
inside the disk's 0.5 to 1.2 GB/s.

Snapshots of 4 x 75 MiB beside that load, by how often the snapshot file is synced (p99 of appends in ms):

| Every 1 MiB | Every 8 MiB | Only at the end |
|---|---|---|
| 7.1, 5.5, 4.5 | 6.3, 5.8, 4.9 | 16.0, 15.4, 16.4 |

1 MiB and 8 MiB cannot be told apart here. 1 MiB was kept because it bounds the delay on a slower disk.

## Decisions

- **No segment header.** Each batch header names its position and repeats the node-wide state. A rollover is a flag in
  the last batch, so it costs the writer no extra sync. The first sketch had a header and a seal record, which took two.
- **The writer never waits for a segment.** A batch that does not fit extends the file. This also removes any limit on a
  batch's size, and lets a new directory start with a single 4 KiB segment.
- **Checkpoints copy all unapplied entries**, not only those in old segments. They are few, and storage then needs one
  segment number per group instead of a position per entry.
- **Snapshots start at twice their total size**, so they add at most half to the write volume until the 512 MiB cap.

## Wrong guesses

- The first limits were a 768 MiB target and a 1.5 GiB maximum, chosen from the disk budget. Replay holds the entries in
  the heap, which is 2.4 GB, so a node that crashed with a full log could have failed at every restart. The limits are now 512 and
  768 MiB, and the minimum went from 128 to 64 MiB to shorten the usual restart.
- The first restart measurement was 2.2 s for 156 MB, and I suspected decoding. With `-XX:+AlwaysPreTouch` it was 0.15 s,
  which points at page faults on fresh heap (a later run without the flag took 0.37 s, so their cost varies). Replay now reuses one
  segment buffer; I did not measure that change alone.
- The bound on pending writes first counted only record bytes. During a disk stall, tiny turns would each have held a
  4 KiB buffer, up to gigabytes. Buffers now start at 256 bytes, and each turn is charged a fixed overhead.
