# Druid, dynamic-datasource and Spring Cloud's refresh

Status: current.

## Problems, measured on release 0.3

| Library | Failure |
|---|---|
| Druid's `wall` filter | No startup: its parser rejects Quorate's own SQL |
| Druid's `removeAbandoned` | It returned phase two's connection to the pool with phase two's `sql_mode`, and 48 of 48 requests failed |
| dynamic-datasource | The router was wrapped as one database, so each write to the second failed |
| Spring Cloud's refresh | `/actuator/refresh` returned 500, because it bound HikariCP's properties to the bean that replaces the pool |

## Choices

- **The wall moves above the wrapper.** Bypassing it through the driver's connection would silently switch a security check off. Making all of Quorate's SQL acceptable to that parser is not possible, because it includes the application's statements, extended.
- **A reclaimed connection is closed at its next borrow.** The connection's lease shows that its owner's handle was closed by someone else. The first version of this fix was not enough: phase two then never recovered, because it kept using the
  reclaimed handle. It now checks `isClosed` first. Prepared branches hold no lease in phase two, so they are not covered.
- **Each target of dynamic-datasource is wrapped inside its `ItemDataSource`.** `addDataSource` would close the pool that it replaces.
- **The starter adds its classes to `spring.cloud.refresh.never-refreshable`.** A subclass proxy of the pool would keep the pool's type for every library. That was not built: each pool has its own methods that return unwrapped connections, and Spring Boot's pool metrics read HikariCP's private field, which is null in a subclass proxy. So a bean must still be injected as a `DataSource`, whose `unwrap` returns the pool.
