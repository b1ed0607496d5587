# A template that wraps its own request factory always rolls back

**Found by** a model, testing the real system (fixes19/06).

**Cause.** `getRequestFactory()` returns the intercepting factory, so a `BufferingClientHttpRequestFactory` around it runs the interceptor twice. That began two calls for one request, and one got no receipt.

**Fix.** The interceptor passes on a request whose header, method and URL are those of the call that its thread is sending.

The starter's innermost interceptor updates that request, so an application's interceptor before it may change the URL.

**Still open, after a failed attempt.** An interceptor that is appended after the starter's, and changes the URL. 12a59003 ignored the URL of a request that the template's initializer had not marked.
A model that tested it found that a second template with the same factory lacks that initializer: its call with copied headers failed without a rollback (fixes26/03). That is worse, so it was reverted.

**Test.** In `HttpPropagationTest`: `templateThatWrapsItsOwnFactoryCommits`, `templateThatWrapsItsOwnFactoryCommitsWithChangedUrl` and, for fixes26/03, `failedCallOfInterceptorRollsBackDespiteCopiedHeader`.
`templateThatWrapsItsOwnFactoryCommitsIfLastInterceptorChangesUrl` is expected to fail.
