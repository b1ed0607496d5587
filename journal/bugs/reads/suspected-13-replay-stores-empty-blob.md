# A replay stored an empty large object

**Found by.** A model, testing the running system.

**Symptom.** The commit succeeded without the content.

**Cause.** The replay read the `Blob`'s exhausted stream.

**Fix.** A `Blob` or `Clob` is buffered when it is set, which costs its size in memory.

**Test.** `SessionEquivalenceTest#replayRepeatsStreamedBlob`.
