# A preview of a buffered body hides a cut-off response

**Found** by a model, testing the real system (fixes8/03). On Java 17, the caller repeated the call, and both debits committed.

**Cause.** Since fixes5/04, all streams of a response shared one byte count. A buffered body restarts at offset 0, so the preview counted twice.

**Fix.** Each `ByteArrayInputStream` has its own count. Other streams still share one, because a client may return a new wrapper of the same connection.

**Test.** `CallFaultTest.previewOfBufferedBodyDoesNotHideMissingBytes`
