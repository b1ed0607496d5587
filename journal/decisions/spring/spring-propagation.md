# Spring: lost contexts and swallowed failures

Status: current.

## Problem

A write that loses its transaction commits by itself, and a swallowed failure commits half a checkout. Both are silent.

| Question | Rejected | Chosen |
|---|---|---|
| How does a participant's failure reach the decision? | Only a response header, which a plain HTTP client ignores | The participant logs the rollback before the response can leave, and sets the header in case the cluster is unreachable. It costs one consensus round per failure |
| Where are exceptions seen? | Only in the filter: `@ExceptionHandler` has mapped them by then, even to 200 | Also in a first `HandlerExceptionResolver` that resolves nothing |
| A call without a response? | Leaving it to the caller: the callee may never have joined | It marks the context rollback-only. Optional calls need `NOT_SUPPORTED` |
| WebClient | Reading the thread-local in the filter. Tried: the second request of a chain starts on a Reactor thread and loses its transaction | A Reactor hook copies the context at subscription |
| Executors | A `TaskDecorator` bean: Spring Boot 3.5 applies one only if it is unique, and to schedulers too | A post-processor that extends each executor's decorator |
| When is a pool wrapped? | At once. Tried: Flyway then finds Quorate's tables in a new schema and refuses it | After the beans that Spring Boot detects as database initializers |
| A data source without a name? | Leaving it unwrapped | The startup fails |

The starter is compiled for Spring Boot 3.5, and the same tests run against that jar on Spring Boot 4.

## Third parties, OpenFeign and gRPC

A trial found that OpenFeign lost the transaction silently, that third parties got the header, and that a request which
failed authentication rolled its transaction back. `RemoteCall` and `IncomingCall` now hold the failure rules for every protocol.

| Question | Rejected, without a run | Chosen |
|---|---|---|
| Which hosts get the header? | Private addresses and names by default: a guess, and wrong behind a gateway. One allowlist: a forgotten participant would commit by itself | Two lists. A call to a host in neither fails and rolls back |
| When does a request join? | One filter after Spring Security: a caller that ignores a 401 would commit without the callee | An outer filter sets the response header, and an inner one joins |
| Feign | A `RequestInterceptor`, which sees no response. With a circuit breaker it also runs on another thread | A `Capability` around the client and the invocation handler. A fallback without a call counts as a missing response |
| Which gRPC codes are failures? | All but `OK`: `NOT_FOUND` would differ from HTTP's 404 | All that the library can generate by itself, and `ABORTED` and `DATA_LOSS` |
| A new name for `strict`? | `local-writes`, which would also break the services that had made the choice | The same property, without a default |

A retry below the starter's interceptor, such as a load balancer's or a proxy's, is invisible to it. As without Quorate,
it is safe only for idempotent requests.
