# A participant that responds before it has finished

Status: current.

## Problem

The commit waits for the branches that have registered. It knows nothing of a branch that has not, so the protocol relied on
a response following the handler's writes. The usual gRPC handler breaks that: it completes its observer inside
`@Transactional`, and JPA flushes afterwards. In an independent trial, 20 of 20 transfers committed and 11 credits were lost.
A controller that closes or flushes its own response did the same.

The wrong guess was that hooks on `getOutputStream` and `close` run after the handler. They do only if it returns a value.

## Options

Only the chosen design was built.

| Option | Verdict |
|---|---|
| Flush and commit the local transaction at the response | The handler can still write or throw afterwards |
| Defer the response while a local transaction is open | It misses a later transaction, an autocommit write and an exception |
| Register a branch for the handler, which votes when it returns | HTTP streaming would survive. But a servlet wrapper cannot tell the handler's last write from an early one, so common requests would pay a round trip. A service without a resource has no branch |
| Defer only the last byte | Every HTTP client would have to read bodies to their end. `toBodilessEntity` and proxies do not |
| **Defer the whole HTTP response, and gRPC's status** | No request to the cluster. A participant that crashes sends nothing, which the caller already treats as a failure |

The cost is that an HTTP body in a transaction arrives at once. Beyond 1 MiB it waits in a temporary file, and such a body
fails at the transaction's timeout. A participant's gRPC messages still stream, because its caller's commit waits for the status. An initiator's wait for its decision.

Handler callbacks and local transactions are now `PendingWork`, like tasks and calls. A task that sets the status cannot
wait for itself, and used to be exempt, which was the same fault. Another thread now waits for it.

## Found on the way

- A gRPC call counted as finished before its callback ran, so the commit could overtake the callback's write.
- A `@GlobalTransactional` gRPC handler without a caller's transaction reported success before its commit.
- On Spring Boot 4 only, the test of a forward failed. Tomcat 11 unwraps the response and suspends it, so the wrapper
  hides Tomcat's object behind a proxy.

## Left open

A streaming gRPC handler that closes the call can still get a message afterwards. Its writes for that message race the commit.
