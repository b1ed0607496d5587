# The starter made every upload buffer its body

**Found by** a model, reading the code.

**Cause.** Spring gives an interceptor the body as a `byte[]`, and the starter adds one to every `RestClient` and `RestTemplate`.

**Fix.** `StreamingRequestFactory` replaces the client's cached intercepting factory, and omits the interceptors if no transaction is bound and all are the starter's.
It sets a private field; without that field, or after `setRequestFactory`, the client buffers and propagates as before. A body of unknown length is now chunked, which the changelog states.

Inside a transaction, `UploadRequest` runs the starter's interceptors, which never read the body, around a streaming request. A body of over 1 MiB waits in a temporary file;
passing its source to the transport was wrong (`journal/bugs/operations/fixes12-02-03-upload-source-runs-in-transport.md`).

**Still open.** `setRequestFactory` clears the cached factory without a callback, and a subclass may override `getInterceptors`. Both buffer; other subclasses stream.

**Test.** `CallFaultTest.largeUploadIsNotHeldInTheHeap`. Two assertions of `UploadStreamingTest` that required the buffering
are inverted; `templateStreamsAfterItsRequestFactoryIsReplaced` is expected to fail.
