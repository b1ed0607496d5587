# A query fails with 40001 after its thread's commit with two branches

**Found by** a model that tested the clients and connectors. It is a regression of [rule V11](../../decisions/reads/multi-branch-writers.md).

**Symptom.** One thread committed a global transaction that wrote a row in two branches. Its next local transaction used `LAST_INSERT_ID()`, so it could not be replayed, and its query of the row failed in 20 of 30 rounds.

**Cause.** The commit's reply comes from the home group. If the resource has another group, the client's read position precedes the release until that group's next reply, which takes up to 0.5 s on an idle client. V11 then cannot tell that the snapshot followed the last branch.

| Option | Verdict |
|---|---|
| A read names the transactions that had committed before its snapshot | Exact, without a wait, and covers global transactions. It needs a new field in the protocol, and was not built |
| Ignore the undo records of such transactions in a scan of the snapshot | Covers no write |
| Refresh the position after each such commit | One more request for each checkout with two branches |
| **Refresh it when the next local transaction begins** | Chosen |

**Fix.** `PendingReleases` remembers each thread's last commit with several branches in the database. Before that thread's next local transaction, or autocommit query with a side effect, it polls for up to 1 s until the locks are released. Another thread does so only if no reply has moved the position since the commit. Validation is unchanged, so safety does not depend on it.

**Test.** `QueryAfterCommitTest`.

**Cost.** That local transaction waits for at least one more round trip to the coordinator. A global transaction sends nothing more.

**Open.** A global transaction that cannot be replayed can still fail, as can one that follows the commit of another process, or of another thread of a busy instance. The first option would cover all but the other process.
