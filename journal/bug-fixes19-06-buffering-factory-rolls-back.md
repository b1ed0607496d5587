# A template that wraps its own request factory always rolls back

**Found by** a model, testing the real system (fixes19/06).

**Cause.** `getRequestFactory()` returns the intercepting factory, so a `BufferingClientHttpRequestFactory` around it runs the interceptor twice. That began two calls for one request, and one got no receipt.

**Fix.** The interceptor passes on a request whose header, method and URL are those of the call that its thread is sending.

That left an application's interceptor that changes the URL between the two runs. Each template now has its own instance of the interceptor, and its initializer marks the requests that it creates.
An unmarked request that reaches the same instance with the header of the active call is the second run, whatever its URL is.

**Rejected.** Comparing only the header: a call that an interceptor makes with copied headers could then fail without a rollback.

**Test.** In `HttpPropagationTest`: `templateThatWrapsItsOwnFactoryCommits`, `templateThatWrapsItsOwnFactoryCommitsWithChangedUrl` and `failedCallOfInterceptorRollsBackDespiteCopiedHeader`
