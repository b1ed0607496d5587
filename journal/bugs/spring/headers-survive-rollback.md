# A rolled-back handler's headers reached the client

**Found** by a model, testing the real system. The error response had the order's headers and cookies.

**Cause.** Only the body waited for the decision.

**Fix.** `DeferredHeaders` holds headers and cookies until the commit, and shows them in its getters. Removing them afterwards was no option: Servlet 6.0 has only `reset`, which also drops earlier output and the session's cookie.
The status, the content type and the length are not deferred. A filter that writes its headers at a flush inside the transaction, as Spring Security does, loses them in a rollback too.

**Test.** `EarlyResponseTest.headersFollowTheOutcome`

**Cost.** One response wrapper for each request, and one lookup of the thread's transactions for each header.
