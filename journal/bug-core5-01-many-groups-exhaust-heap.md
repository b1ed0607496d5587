# With many groups, one failed node made another run out of memory

**Found by** a model, testing the real system (core5/01).

**Symptom.** With 640 groups and 512 MiB, or 2,048 and the default heap, a survivor exited with `OutOfMemoryError` when it took over a third node's groups.

**Cause.** Each leader keeps about 2 KiB for every other group, which `HeapLayout` did not count.

**Fix.** It subtracts that from the memory budget, for a node that leads all its groups. A node whose heap is too small does not start, and names the size that it needs.

**Rejected without a run.** Creating channels on demand. Transactions use every pair of groups sooner or later, so the crash would only come under load.

**Cost.** A cluster with such a count must raise its heap before the upgrade. The estimate is that of an idle channel; a busy one also keeps up to 32 receipts.
The replicas are estimated from the node's file, like the log limits: a short list of nodes demands too much heap, and one with removed nodes too little.

**Test.** `HeapLayoutTest`.

**Open.** With 12 nodes and 512 groups, 1,024 MiB suffice, but a joining node that lists one peer demands 2,144 MiB. Expected to fail: `HeapLayoutTest#joiningNodeStartsWithTheHeapOfItsPeers`.
The case of removed nodes was only read, and has no test: `HeapLayout` receives no membership that a test could vary.
