# A rolled-back handler's headers reached the client

**Found** by a model, testing the real system. The error response had the order's headers and cookies.

**Cause.** Only the body waited for the decision.

**Fix.** `RevertibleHeaders` reverts them unless the transaction commits. The first fix held them until the commit, which [lost headers](deferred-headers-are-lost.md). The status, the content type and the length are not reverted.

**Test.** `EarlyResponseTest.headersFollowTheOutcome`

**Cost.** One response wrapper for each request, and one lookup of the thread's transactions for each header.
