# A participant's forward on Jetty lost the body

**Found** by a model, testing the real system. The target wrote with `getWriter`, and the caller got the status 200 without a body.

**Cause.** Jetty ends a forward by closing the output stream, and closes the writer only if `getOutputStream` throws. A participant's response permits both, so the stream was closed while the writer still had the text.

**Fix.** `getOutputStream` flushes the writer into the deferred body.

**Test.** `ParticipantBodyTest`

**Cost.** None.
