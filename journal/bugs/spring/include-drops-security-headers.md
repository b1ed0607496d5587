# A rollback after an include dropped Spring Security's headers

**Found** by a model, testing the real system on Tomcat and Jetty. The error response lacked `X-Frame-Options` and the other security headers. Release 0.4 keeps them.

**Cause.** [The reversal of headers](deferred-headers-are-lost.md) recognized Spring Security's by the frame `doOnResponseCommitted`. Before an include, its dispatcher calls `onResponseCommitted` directly. So its headers counted as the transaction's, and it never writes them a second time.

**Fix.** `RevertibleHeaders` also recognizes that method of `HeaderWriterFilter`'s response.

**Test.** `EarlyResponseTest.securityHeadersSurviveRollbackAfterInclude`, with the real filter. The earlier test imitated the filter, and so missed this call.

**Cost.** None.
