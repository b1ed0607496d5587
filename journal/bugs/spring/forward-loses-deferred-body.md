# A forward inside a transaction lost its body

**Found** by a model, testing the real system. On Spring Boot 4 the order committed, and the client waited for a body that never came.

**Cause.** After a forward, Tomcat 11 unwraps the response and makes it ignore later output. The body was deferred until the commit.

**Fix.** Once output is deferred, the response is hidden behind the proxy that participants already use.

**Test.** `EarlyResponseTest.forwardInsideTransactionKeepsItsBody`

**Cost.** One proxy for each response whose output begins inside a transaction.
