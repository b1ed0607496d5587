# One lost connection made a running database "unreachable"

**Found by** a model, as the limit of bug-core6-03-interrupt-counts-as-outage.md.

**Symptom.** A connection is lost while the others of its pool are in use, or on SQLite. Unrelated branches fail with 08001.

**Cause.** The probe waited for the exhausted pool, and a probe of over 100 ms counted as an outage.
SQLite's errors have no SQLSTATE, so HikariCP kept the closed connection, and the probe got it each time.

**Fix.** Until a borrow has failed, a branch is refused only if phase two's retained connection is lost too. Its validation needs no borrow.
SQLite has no server, so only a failed borrow counts there.

Another model found that the timeout of any pool but HikariCP counted as a failed borrow (fixes29/02). Only a connection failure does now.

**Rejected.** Never counting a slow probe. HikariCP blocks for its whole timeout in a real outage, so branches would hold their threads and locks for 30 s.

**Cost.** If the retained connection works while the pool cannot connect, branches wait for the pool until its first timeout.
If packets are dropped, they do so until the retained connection's validation or network timeout expires.

**Limit.** Without a retained connection, or if it is lost too, a slow probe still counts. `DataSource.getConnection` blocks in the same way for an exhausted pool and for an outage,
and the wrapper has no credentials to connect by itself, so any rule is wrong for one of the two.

**Test.** `LostConnectionTest`, which has the limit as an expected failure, and `SessionSourceTest.lostSqliteConnectionIsNoOutage`.
