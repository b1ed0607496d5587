# The limit on a frame's fields missed the keys of reads, and refused valid frames

**Found by** a model that tested the real system (input/09 and input/10).

**Symptom.** One frame with 5.5 million keys in a read stalled the leader for a second, and caused an election. A valid frame of over 1 MB with an acknowledgement closed its connection.

**Cause.** The count guessed the structure. It took every length-delimited field of the batch for a message, also a packed list, and stopped below the requests.

**Fix.** It follows the messages' descriptors to any depth, and stops at the limit. Numbers below a request's own fields do not count, since they allocate no object.
The related keys of reads (V11) had no limit per request, so about 7,700 reads of one snapshot would have exceeded the new count. The client now sends the reads beyond 100,000 related keys as continuations.

**Tests.** `RequestBatchParserTest` and `LockConversionsTest`.

**Cost.** None for a frame of up to 1 MB. A continuation is stale after one match with a commit of several branches, instead of two.
