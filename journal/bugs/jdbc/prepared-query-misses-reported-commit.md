# A query missed a commit that had been reported

**Found by** a model, testing release 0.4.

**Symptom.** With the participant's gateway paused, the commit returned after 5 s, and a query found no row.

**Cause.** The wait for phase two ended normally at its timeout, and only set a flag.

**Fix.** The commit fails with `CommitNotVisibleException`. [The decision](../../decisions/jdbc/prepared-lost-updates.md#a-query-after-a-reported-commit) has the alternatives. The wait is exempt from the limit on pending requests, so an overload does not cause that failure.

**Tests.** `PreparedBranchTest#queryAfterReportedCommitSeesIt`, and "a commit is reported only once it is visible" in `http.test.ts`. The first replaces a test that pinned the normal return. Two tests of parked commits now expect the exception.

**Cost.** A caller whose participant stalls for the request timeout gets an exception, or the status 504, instead of its result. Spring runs that transaction's `afterCommit` callbacks after a poll.
