# A template that wraps its own request factory always rolls back

**Found by** a model, testing the real system (fixes19/06).

**Cause.** `getRequestFactory()` returns the intercepting factory, so a `BufferingClientHttpRequestFactory` around it runs the interceptor twice. That began two calls for one request, and one got no receipt.

**Fix.** The interceptor passes on a request whose header, method and URL are those of the call that its thread is sending.

**Test.** `HttpPropagationTest.templateThatWrapsItsOwnFactoryCommits`
