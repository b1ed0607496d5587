# After a silent reconnect, commits failed with "Unknown prepared statement handler"

**Found by** a model that killed sessions under `jdbc:mariadb:sequential` (testing-fixes17.md).

**Cause.** The undo insert executes `quorate_probe_0`, which resets the idle timeout. Only the failure of another probe marked it as lost. A branch with a new table and
another timeout prepares both of its probes anew, so none failed.

**Fix.** A failed undo insert marks the reset as unprepared, and is repeated without it, as after any failed probe. The transaction marker is verified first, since a session that was replaced during the transaction lacks its writes too.

**Test.** `DriverFailoverTest.branchAfterSilentReconnectCommits`.
