# With many groups, one failed node made another run out of memory

**Found by** a model, testing the real system (core5/01).

**Symptom.** With 640 groups and 512 MiB, or 2,048 and the default heap, a survivor exited with `OutOfMemoryError` when it took over a third node's groups.

**Cause.** Each leader keeps about 2 KiB for every other group, which `HeapLayout` did not count.

**Fix.** It subtracts that from the memory budget, for a node that leads all its groups. A node whose heap is too small does not start, and names the size that it needs.

**Rejected without a run.** Creating channels on demand. Transactions use every pair of groups sooner or later, so the crash would only come under load.

**Cost.** A cluster with such a count must raise its heap before the upgrade. The estimate is that of an idle channel; a busy one also keeps up to 32 receipts.

**A flaw of that fix,** which a model found by reading. It estimated the replicas from the nodes in the node's file. With 12 nodes and 512 groups, 1,024 MiB suffice, but a joining node that
listed one peer demanded 2,144 MiB. A file with removed nodes reserved too little, and so did a node that zones give more than an even share.
The start now checks the logs in the data directory, and the budget follows each replica that is opened or deleted. A node refuses a replica with which it could not start again.

Stopping the node instead was rejected without a run: one `node remove` could stop all others. The check now follows the opening of the storage, which renews its marker but changes no group.
The log limits of a replica are still fixed when it is opened, by the larger of the estimate and the count, so earlier replicas keep theirs until a restart.

**Test.** `HeapLayoutTest`. On real processes with 256 groups and 512 MiB, a joining node that failed before now starts, and a removal stops at 208 replicas per node until the heap is raised.
