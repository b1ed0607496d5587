# Tomcat's pool lent evicted connections again

**Found by** a model that tested the real system (core-fixes/02).

**Symptom.** Two seconds of a read-only database disabled a service until its restart.

**Cause.** Quorate evicts a connection by closing it and letting a statement fail. That pool ignores failures by default.

**Fix.** `ConnectionLease.evictConnection` also marks the connection as discarded in that pool, and replaces four copies of the eviction.

**Test.** Only the script, because the build lacks that pool.
