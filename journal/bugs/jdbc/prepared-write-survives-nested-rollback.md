# A write in prepared mode survived a `NESTED` rollback in another database

**Found by** a model, testing release 0.4.

**Symptom.** A rolled-back step committed its coupon without its discount.

**Cause.** The savepoint's observer counted votes, and a prepared branch votes only at the response.

**Fix.** It also counts the local commits of open branches that may have written.

**Tests.** `PreparedBranchTest#localCommitsAreCountedForSavepointsOfOtherDatabases`.
