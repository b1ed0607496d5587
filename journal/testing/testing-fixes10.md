# Ten starter and migration fixes, at c1eb178b

A model ran these tests. Its scripts are not in this repository.

All finds repeat on Boot 4.2.1 and 3.5.16; their controls pass on 4.2.1. 02 to 06 and 08 pass at ea2fa63c, and 01 with the starter of ce47ffd5.
Causes and commits come from reading, not from bisection.

| Find | Severity | Commit | Result |
|---|---|---|---|
| 01 | High | 9c0351f9 | A purchase commits and its debit is lost |
| 02 | Medium | e624e5b6 | A migration needs privileges on the service's other database |
| 03 | Medium | f9601077 | `SET ROLE owner; CREATE TABLE` fails |
| 04 | Low | e624e5b6 | A SQLite migration loses `PRAGMA defer_foreign_keys` |
| 05 | Medium | 85737028 | A read from a lazy proxy's replica is refused |
| 06 | Medium | 9c0351f9 | The entity verifier's beans fail the startup |
| 07 | Medium | 63a705d9, gap | HTTP 200 for a rolled-back `REQUIRES_NEW` transaction |
| 08 | Medium | d2d7fc7e | A tenant's write commits in the default database |

## What held

- `uploads/run`, once, on Boot 4: 500 MB with a 384 MiB heap through `RestClient`, `mutate()` and `RestTemplate`; 8 of 8 later transactions were atomic.
  A JSON body outside a transaction is now chunked, without `Content-Length`. That deserves a line in the changelog.
- 13 of 13 earlier scripts exit with 0: fixes6/06, 09; fixes7/01, 02, 03, 05, 06, 07, 10; fixes8/01 to 04.

## Changed tests

| Commit and test | As strict? | Justified? |
|---|---|---|
| 8840f3ce `KnownIssueTest.uploadOutsideATransactionIsStreamed` | Deleted; `UploadStreamingTest` requires the same assertion and more. Neither sends a request | Yes |
| 85737028 `LifecycleTest` | Only an addition | |
| 9c0351f9 `SuspensionTest` | Old assertions unchanged, now in a servlet application. The new test's intermediate commit is empty, so it cannot show 01 | |
| d2d7fc7e `LocalTransactionTest` | Only an addition. It expects the callback of the declined buffer too, so it checks separation, not the outcome | |
| fe1ecf0f `CallFaultTest` | Only an addition | |
| 63a705d9 `EarlyResponseTest` | Additions and one more bean; adds an expected failure for results in shared state | |
| b8c62cc9 `RollingMigrationTest` | Stricter: Boot 3 must give the guard's error, and the expected failure must pass, with a Liquibase case | Yes |
| e624e5b6 `MigrationTest`, `MigrationAccountTest` | Only additions | |
| f9601077 `MigrationAccountTest` | **Slightly weaker**: it deletes Flyway's failed history row before the retry | Yes as Flyway's behaviour without transactional DDL, though not by this fix. It means that a guard timeout on MariaDB needs `flyway repair` |
| f9601077, the others | Two new expected failures, both in the README; otherwise formatting | |
| 69f2c762 | Additions in `MigrationOverlapTest`; otherwise formatting | |

## Not run, and leads

- No node faults under load; every scenario used one node. b8c62cc9 was only read.
- A connection of a lazy proxy with `setReadOnly(true)` is unguarded for writes too, if its read-only pool can write.
- A final `DelegatingDataSource` subclass now fails the startup (documented); final methods would run on the CGLIB proxy's empty fields.
- `EarlyResults`: `setErrorResult` followed by a rollback becomes an empty 500; a retry that commits after a failed attempt set the result also gives 500.
- `mayReadRows` misses a column after a comparison or `DIV`, as in `DEFAULT (100 < balance)`.
