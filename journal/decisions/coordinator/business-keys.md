# Business keys

Status: current.

## Problem

A retry after an unknown outcome can commit a checkout twice. In a trial shop on release 0.3, looking an idempotency key up inside the transaction was safe, but the retry of
a rolled-back attempt failed with `STALE_READ`, a retry before the first insert failed on the unique key, and no operator could find a transaction by its order.

## Options

These were compared on paper; only the chosen one was built.

| Option | Why not |
|---|---|
| A row in the initiator's database | An initiator may have none, sharded ones have several, and it costs a lock, an undo image and a cleanup |
| The key as a lock of a pseudo-resource in the key's group, with any home | It keeps the deferred begin, but the method would run, and call others, before the key is granted. It also needs a second retention mechanism |
| **The key's hash selects the home group** | Chosen. The decision and the key are in one log, so the key's state is just the outcome of its latest transaction |

| Detail | Choice |
|---|---|
| Who refuses a second begin | The leader, before it appends. A conditional begin in the state machine would break the prediction of ids that R15 needs |
| What ends a wait | A reply with the outcome. If the leader began the waiter's transaction itself, a caller that had given up would leave an orphan that holds the key |
| A lost reply | The token of R15 finds the begin again, so an attempt never waits for itself. An abandoned begin is rolled back in the background |
| Added groups | The hash is taken modulo the founding group count, so no key moves |
| Storage | A queue of 24-byte records, shared with snapshots, and an index of 4-byte slots in 1,024 partitions: 29 to 35 bytes per key, pinned by `BusinessKeyTableTest`. A hash map of the same content would be copied for each snapshot, and its rehash of 12 million keys would stall the loop |
| Hash length | 128 bits. With 64 bits and 144 million retained keys, 40,000 begins/s would report a false duplicate about ten times a year |
| The bound | Refusing new keys at half of the memory budget. Evicting old ones would silently break the promise |

## Cost

A keyed transaction waits for its begin, and its home is usually not the group of its first resource. Without a key, the leader tests one presence bit per begin, and the log is unchanged.
The table alone, with 36 million keys (one of four groups at 40,000/s and one hour), took 31.8 bytes of heap per key, and 1.9 µs of CPU to look up, add and expire one. The slowest batch of 100 keys took 7.8 ms of CPU.
That was one run on a loaded machine, without a cluster.
At 40,000/s and one hour, snapshots hold 3.5 GB, which the 512 MiB cap of the log makes a node rewrite often. That was computed, not measured. Storing the immutable chunks as files that snapshots share would remove it.
