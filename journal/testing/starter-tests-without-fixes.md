# The starter's tests without their fixes

Some tests of the starter had never been seen failing. A model disabled about 35 of the starter's checks, in groups, and ran the tests on Spring Boot 3.5.
Within a group, a failure is attributed to a check by reading.

| Tests | Result |
|---|---|
| `LifecycleTest` | All 10 fail |
| `RollingMigrationTest`, `MigrationAccountTest` | All fail. The guard of a tool's own URL was also disabled for Liquibase alone, and for SQL scripts alone |
| `CallFaultTest`: redirects, bodies, uploads, filters, layered clients and host lists | 22 methods fail |
| `CallFaultTest.timeoutInResponseBodyRollsBack` | It passed, probably because its timeout preceded the response's headers in a cold JVM. The timeout now starts at the headers, and the test fails without `PrefetchedBodies` |

Not checked in `CallFaultTest`: the tests of receipts, repeated calls and shared publishers, whose fixes are in the client library;
`hiddenFailureRollsBack` and `caughtFailureOfFeignInterceptorRollsBack`; and the controls, which expect a commit.
