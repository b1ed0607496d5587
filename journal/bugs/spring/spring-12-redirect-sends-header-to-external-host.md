# The transaction header reaches a third party

**Found** by a model, testing the real system (spring/12). A redirect sent it to an external host. Manually wrapped clients sent it to every host (K40).

**Cause.** Clients follow redirects below the interceptor, and manual interceptors had no host lists.

**Fix.** A participant fails a redirect to any host but its own and its participants. The starter attaches its lists to each context that it creates, where manual interceptors find them.

**Left open.** A proxy's redirect still discloses the header; without a receipt the transaction then rolls back. A manual interceptor in a transaction of `QuorateClient.begin` has no lists.
The remaining time stays unsigned, since the header's holder may roll back anyway.

The starter cannot turn redirects off for one request: a JDK client's policy is fixed when it is built, and `ClientHttpRequestFactory` has no such setting.
In a standalone trial, JDK 25's client kept a custom header on a redirect to another host, and dropped `Cookie` and `Authorization`. A credential in a cookie would therefore fix that client.
It was not built: existing participants read only the header, and the other transports were not tried.
That client would also drop the cookie when one participant redirects to another, which is supported. It sees the same response in both cases. `proxyRedirectDoesNotSendTheHeaderToExternalHost` is expected to fail.

**Test.** `CallFaultTest.redirectDoesNotSendTheHeaderToExternalHost` and `manuallyWrappedClientSendsNoHeaderToExternalHost`

**Closed** in release 0.4 by `journal/decisions/coordinator/mandatory-receipts.md`.
