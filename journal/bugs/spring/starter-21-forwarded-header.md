# A forwarded transaction header reached an external host

**Found** by a model, testing the real system. 5 of 5 requests to a third party had the credential.

**Cause.** A request to an external host passed unchanged. A pattern such as `wallet:80` also missed `http://wallet/`, so with `external-hosts=*` that participant got no header.

**Fix.** Each client removes the header for an external host, after the application's interceptors. It refuses the request for an unlisted host, because a participant without the header would commit by itself. The host has its scheme's default port.

**Test.** `CallFaultTest.forwardedHeaderDoesNotReachExternalHost`, `ParticipantHostsTest.patternMatchesTheDefaultPort`

**Cost.** None for a checkout.
