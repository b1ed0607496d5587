# fixes33: 2e9a02ad, compared with 8c50b7a4

Commits are attributed by reading. Each README has the smallest fix.

| Find | Severity | Origin | Result |
|---|---|---|---|
| 01 | needless failure | regression of 1197cbba | After a read of an ordinary entity, a save that cascades only between excluded entities needs the coordinator, or fails with 40001 |
| 02 | lost data | older; gap in 2e9a02ad | An unchanged `save` that a repository class calls on itself returns 200 and is lost |
| 03 | needless failure | older | PostgreSQL: `findById` and `save` of an entity with a `Blob` fail with 25P01 under open-in-view |
| 04 | needless failure | minor regression of 2e1407d7 | A second `getBinaryStream()` after a commit and another statement fails with 0A000 |

## Held
- Large objects on six pools: 21 of 31 cases equal the driver. The other ten use a Blob after a commit: eight fail (03, 04), and two `free` calls succeed where the driver fails.
- Replays of received values on MariaDB and MySQL, also empty, non-ASCII and over 1 KiB: 64 of 64.
- Nine forms of save and delete on Boot 4.2 and 3.5: 36 of 36.
- fixes32/01 to 04, fixes30/01, and operator7/01 and 03 pass. fixes30/01 and operator7/01 first exceeded the tester's own timeout of 75 s during their setup.
- A callee of 8c50b7a4 refuses the new header, as intended. The script of fixes31/01 therefore exits with 2.

## Changed tests (read, not run)
- None is weaker than at 8c50b7a4. `CallFaultTest` and `ReplicaWriteTest` are stricter, `TransactionContextTest` only gains cases, and the other classes are newer.
- The JPA checker accepts one more message, but now requires that another batch had applied the order.
- Two cases that are newer than 8c50b7a4 changed. The unchanged `columnDefinition` of `SchemaUpdateTest` is now an expected failure, on PostgreSQL only, and a known issue.
  The unopened Blob of `ReplayedValueTest` moved to a test with a pool of two connections.

## Leads, not run
- Large objects under node faults; Spring Data on MySQL or with several persistence units; the startup scan on other databases than PostgreSQL.
- docs/guides/spring.md still names only repository interfaces.
