# Deferred headers were lost after a commit

**Found** by a model, testing the real system. `sendError` dropped every header and cookie, and a flush before a rollback dropped Spring Security's. `setHeader("Set-Cookie")` removed a later session's cookie, and `getHeader` did not show a cookie. An invalid cookie committed, with an empty response. All were regressions of [the fix for rolled-back headers](headers-survive-rollback.md).

**Cause.** That fix held headers until the commit. The container therefore saw them late and out of order, and could neither format nor refuse them at the call.

**Fix.** `RevertibleHeaders` replaces the deferral. It passes each change to the container at once, records which values it has added and removed, and reverts those unless the transaction commits. A committing transaction thus behaves as it does without the wrapper.
Tomcat 10 ignores `setHeader(name, null)`, so the header is removed through its private field, or emptied if that fails. `reset` was rejected, because it drops earlier output and invalidates the writer.
Spring Security writes its headers once, at the first flush. They are recognized by the calling stack and kept. After `sendError` the container has committed the response, so its headers stay even after a rollback.

**Test.** `EarlyResponseTest.containerAndFiltersKeepTheirHeaders` and `headersFollowTheOutcome`

**Cost.** One stack walk and two lookups for each header that is set inside a transaction.
