# An upload arrives empty, or its source outlives the commit

**Found by** a model, testing the real system; regressions of b186d993. A source that queried the rows of its local transaction sent none. One that could be read once sent nothing
after a 307. With Reactor Netty, the commit preceded the source's last write or exception. All of them committed.

**Cause.** `UploadRequest` passed the source to the transport, which chooses its thread, when it runs and how often.

**Fix.** The source runs once, on the caller's thread, before the call. The transport gets a repeatable copy with a `Content-Length`.

**Cost.** A body of over 1 MiB, now also JSON, goes through a temporary file, and the call starts only after its last byte.

**Regression.** In the first version, a source's exception preceded the call, so a caller that caught it could commit, and the test had been changed to match. Another model found both (fixes13/05).
That failure now counts as a failed call, also for a body that cannot be serialized, and the assertion is restored.
An explicit `Transfer-Encoding: chunked` beside the new length gave the status 400, so that header is removed (`uploadThatRequestsChunksArrivesInFull`).

**Test.** In `CallFaultTest`: `uploadFromStreamArrivesInFullAfterRedirect` and `uploadStreamsAndFollowsTheOutcome`. The latter required the call to start before the source ended, which is the
cause. It now requires the caller's thread, and `largeUploadIsNotHeldInTheHeap` checks the bound on the heap.
