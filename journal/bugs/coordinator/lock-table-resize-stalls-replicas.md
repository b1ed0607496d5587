# Resizing a large lock table stalled all replicas

**Found by** a model, testing the real system. With 53 million locks, unrelated transactions waited over 2 s.

**Cause.** `LongTable` rehashed all keys in one operation, at the same log entry on every replica.

**Fix.** Above 196,608 keys, a table splits into 4,096 segments that resize separately, and below 32,768 they merge. The segments get unequal shares of the keys, so their resizes are spread over each doubling.
Snapshots are unchanged: nothing iterates over the lock table, and the only other `LongTable` has at most 4,096 keys.

| One thread, G1 with 6 GiB, a busy machine; three alternating runs | Before | After |
|---|---|---|
| Slowest 1,000 insertions, up to 53 million keys (ms) | 1,110; 1,626; 866 | 245; 257; 274 |
| Slowest 1,000 removals (ms) | 738; 1,808; 677 | 96; 89; 220 |
| All insertions (s) | 8.5; 10.4; 7.1 | 12.4; 18.6; 13.1 |
| All removals (s) | 7.7; 14.1; 6.8 | 14.6; 15.0; 15.0 |
| A lookup, an insertion and a removal at 500 keys (ns) | 28.4; 27.7; 27.2 | 28.1; 30.7; 27.8 |

With a node's JVM options, in two runs of each variant side by side, the slowest insertions took 1,555 and 1,596 ms before, and 240 and 209 ms after. The totals were then 13 to 16 s before, and 13 to 20 s after.
With 64 or 256 segments they took 57 to 92 ms, so the remaining pauses are probably the collector's copies. Those variants were not kept: by calculation, their humongous arrays can waste 5 to 20% of the default heap.

| The case that first showed it; one run each, at a load average of 60 to 100 | Before | After |
|---|---|---|
| Slowest unrelated transaction while the table grows | 2.7 s | At most 0.4 s |
| The same while the backlog drains | 4.9 s | 3.8 s |

**Test.** `LongTableTest.rehashesABoundedNumberOfWordsPerBatchOfKeys` and `keepsItsPairsAcrossSplitsAndMerges`.

**Cost.** An operation on a table of tens of millions of keys takes up to twice as long, about 0.1 µs more.

**What remains.** That case still fails in its drain, where both builds also refuse begins as overloaded. The inferred cause is that a batch of phase two is limited by its orders and not by their keys, so one log entry can release a million locks. No fix was tried.
The maps of open and pending transactions still resize at once. They have one entry for each transaction, and not for each key.
