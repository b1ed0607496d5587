# A forward inside a transaction lost its body

**Found** by a model, testing the real system. On Spring Boot 4 the order committed, and the client waited for a body that never came.

**Cause.** After a forward, Tomcat 11 unwraps the response and makes it ignore later output. The body was deferred until the commit.

**Fix.** While a transaction is undecided, `getResponse` gives Tomcat's forward the proxy that participants already use. Tomcat then closes the response, which is deferred, and takes the container's writer only at the commit.

The first fix replaced the wrapped response at the first deferred output. A model, testing the real system, found two faults. A forward without a body was sent at once, so a rolled-back order got 201. An include failed with `ClassCastException`, because the replacement removed Tomcat's own wrapper.

**Test.** `EarlyResponseTest.forwardInsideTransactionKeepsItsBody` and `responseOfDispatchFollowsTheOutcome`

**Cost.** A look at the top of the stack for each `getWriter` and `getResponse` inside a transaction.
