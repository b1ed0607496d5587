# Testing transactional results and receipts

## Finds

| Find | State |
|---|---|
| A handler that completed its own result after its `@GlobalTransactional` call got 500 for a commit | Fixed. The dispatch that created a result needs no scope, because it could return the same value directly |
| A completion without a scope failed a result whose value waited for a transaction, which then committed | Fixed. The refusal takes effect only once no completion is pending |
| A transaction committed its value for a result that a refusal had already failed | Fixed. It rolls back |
| An initiator that waited for `allOf` over its own completion blocked forever | Fixed. Five seconds after the timeout the home group is polled, and a rollback fails the result if the method is still running. A participant's wait still lasts until other code completes the future |
| A worker or a stage that completes a result after the commit, without `runLocal`, causes 500 | Fixed later: `journal/bugs/actions/refusal-reports-failure-for-commit.md` |
| The first request to an undeclared `Object` handler or asynchronous route gets 500 after its commit | Fixed later: `journal/bugs/actions/refusal-reports-failure-for-commit.md` |
| An unreported rollback waits for the request's timeout | Unchanged. Failing the result would end a retry with a long backoff |
| The JDK client's copy has no `localAddress` | Open, without a test. `HttpClient` has no getter for it. A client with `Redirect.NEVER` is not copied |

These options were rejected without being built:

- Accepting a value from a thread that has just decided a transaction. A pool's thread can next run a task that has lost another transaction, which would give 200 for a rollback.
- Holding a value without a scope for all open transactions of the process. An unrelated rollback would fail it, but only under load.
- Failing the result at the transaction's timeout. That would end every retry after a timeout.
- Requiring a declaration for every `Object` handler and every route. Most are synchronous.

## Trials without a find

Two services with default settings, PostgreSQL 15, three coordinator processes and nginx ran on Spring Boot 3.5.16 (before the fixes) and 4.2.1 (after them).

- Clients: `RestClient` with its default, Apache, Jetty, JDK, Reactor and `HttpURLConnection` transports, and with interceptors; `WebClient` with its default, Apache, JDK and, on Boot 4, Jetty; `RestTemplate`; Feign with `feign-hc5`.
- Each sent GET and POST to 13 paths (trailing slash, `%20`, `%25`, `%2541`, `%3F`, `+`, UTF-8, matrix parameters) below a context path: directly, through nginx, with replaced prefixes, and with `X-Forwarded-Prefix`.
  All committed, except invalid UTF-8 and, with most transports, an unencoded `ü`. Those got 400, which they also got outside a transaction in a control on Boot 4.
- A retry by nginx after a closed connection committed. Its retry after a timeout, an undeclared prefix, a static page, and the statuses 301, 302, 307 and 308 rolled back.
- External calls followed redirects as they did outside a transaction. Apache's client follows none to another host with an `Authorization` header, also without the starter. None of the 46 requests at the redirect's target had the transaction header.
- Each run sent 2,000 requests, 16 at a time, to a `TransactionalFuture` that a worker's transaction completes, with 30% rollbacks and one killed coordinator.
- Both databases matched every response in all 7,000 transactions. The checker reported the one false record that each run added.
- The services started with springdoc and the actuator, whose pages answered.

gRPC ran only in `GrpcPropagationTest`, and OkHttp did not run.

## Do the tests fail without the mechanisms?

One build applied values at once, accepted every handler method, left redirects on except in Feign, and accepted suffixes of paths. It failed 29 of 33 selected cases of `SharedResultTest`,
5 of 14 of `AsyncHandlerTest`, 15 of 32 of `RedirectTest`, and 7 of 11 selected cases of `CallFaultTest`.
