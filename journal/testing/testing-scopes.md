# Testing write scopes as a user

No run with the default settings lost a write or kept one that was rolled back. The finds were needless failures.

## Finds

| Find | Fix | Rejected |
|---|---|---|
| Every `MockMvc` request through the starter's filters failed. The request wrappers, like those of 0.3, returned a proxy of a null `AsyncContext` | They pass the null on | |
| `@LocalWrites` had no effect on a Spring test, and an `@Sql` script could not get a scope at all | A `TestExecutionListener`. The application starts outside its scope | `strict=false` in tests hides the missing declarations of production |
| It had no effect on the lambda of a `@Bean CommandLineRunner`, or on a handler's `Callable` or `StreamingResponseBody`, and the error recommended the annotation that was there | The advice covers a returned lambda of four types | Any functional interface: an annotated application class would then give a scope to every request through its `Filter` bean |
| The refusal of a library's write named neither the table nor `excluded-tables` | It names both, and the manual lists the tables of four libraries | Excluding them by default would refuse a global transaction that schedules a job |
| While instances disagree on an exclusion, as in a deployment, the excluding one refused the library's writes | Its own exclusion suffices | |
| A `jdbc:shardingsphere:` URL stopped the startup only by a parse error in a setup statement | A refusal with the remedy | |

## Runs without a wrong result

- One Spring Boot 3.5 service with Flyway, Liquibase, `ddl-auto`, `data.sql`, `import.sql`, table generators, runners, `@Scheduled`, `@Async`, listeners, Spring Session, ShedLock,
  clustered Quartz, Spring Batch and virtual threads. It ran 33 operations on PostgreSQL and 29 on MySQL, each without a scope, in a local one, before a commit and before a rollback.
- Two instances and three nodes, with one instance paused and one killed. Sixteen closed-loop clients mixed local, committed and rolled-back requests through circuit breakers that time out, executors,
  parallel streams and Guava futures that other requests complete. All 2,550 responses agreed with the database. With `strict=false`, the same check found 41 violations in 464 requests.
- Services with Spring Cloud's circuit breaker, with Kotlin handlers, and with ShardingSphere on MySQL and PostgreSQL. A `runBlocking(Dispatchers.IO)` without `captureScope()` is refused, and its order rolls back.

## Limits found by reading

A coroutine without a scope sent a call without the header, so a callee with `strict=false` committed it alone; `journal/decisions/jdbc/scopes.md` has the fix. A `REQUIRED` method whose caller has lost its transaction begins a new one, as the manual states.
