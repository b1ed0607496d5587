# After a restart of the database, the second instance was refused for a second

**Found by** a model that checked the promises of release 0.4. Writes and queries failed with `WRONG_DATABASE` and SQLSTATE 40000, although the server was the right one.

**Cause.** A restarted server has a new id. Once one instance had claimed it, the leader refused all sessions that still had the previous id. They claim when their phase two gets an empty batch, which is repeated once a second.

**Fix.** Until such a session has made a claim, the leader answers its acquires, its declarations and the lock checks of its writes with `MOVED`, which every client repeats. The commit verifies the connection's server anyway.
A query has no such commit, and a repeated check could confirm a result from a former primary that still runs. So its check is still refused. The query then claims the server of its own connection, and repeats the check once. The first fix did that only for a local query, so `QueryWait` now does it for all.
A query that has released its connection no longer knows its server. It claims with another connection, and runs again.

**Test.** `RestartedServerTest`. `DatabaseBindingTest#takeoverEndsTheBranchesAndReportsOfTheOldServer` now expects `MOVED` before the instance's claim, and `WRONG_DATABASE` after it.

**Cost.** After a takeover, an instance that can make no claim fails its requests at their timeout instead of at once.

**Open.** By reading, a write can still be refused if the leader changes in that second. No test covers the query that has released its connection.
