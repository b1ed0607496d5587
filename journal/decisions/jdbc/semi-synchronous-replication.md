# Semi-synchronous replication must never fall back

Status: current.

**Problem.** The durability check accepted the status `ON`. With the default timeout of 10 s and a stopped replica, the primary became asynchronous, and then
had no connected replica, so the check still passed. A model's trial committed 189 transactions on MariaDB and 193 on MySQL in 35 s that the replica lacked.

| Option | Verdict |
|---|---|
| Refuse the status `OFF` while the mode is enabled | Needed, but it leaves the commit that times out and up to 10 s of later ones |
| Read the status after each commit | A round trip per branch, and the commit is already visible |
| Require settings under which no fallback occurs | Chosen. It adds one query to a check that runs every 10 s on its own thread |

The settings are a timeout of at least 2^31 - 1 ms, waiting without replicas, and `AFTER_SYNC`. MariaDB's default `AFTER_COMMIT` shows a commit to other sessions
before a replica has it. The cost is availability: commits wait while no replica is connected.

**Test.** `SemiSynchronousTest`, on both servers, also shows that a commit waits and is invisible while the replica is stopped.
