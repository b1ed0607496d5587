# The starter made every upload buffer its body

**Found by** a model, reading the code.

**Cause.** Spring gives an interceptor the body as a `byte[]`, and the starter adds one to every `RestClient` and `RestTemplate`.

**Fix.** `StreamingRequestFactory` replaces the client's cached intercepting factory, and omits the interceptors if no transaction is bound and all are the starter's.
It sets a private field; without that field, or after `setRequestFactory`, the client buffers and propagates as before. A body of unknown length is now chunked, which the changelog states.

**Still open.** Inside a transaction the body is buffered, because the interceptors must run. `UploadStreamingTest` asserts that they do.

**Test.** `UploadStreamingTest`, whose first assertion was the expected failure.
