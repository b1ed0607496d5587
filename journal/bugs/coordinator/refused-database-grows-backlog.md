# Branches that were refused for their database grew the backlog without a bound

**Found by** a model that read the code. A test with a mock cluster confirmed the vote.

**Symptom.** Each branch that got `WRONG_DATABASE` voted. The vote was late, so it queued a barrier deletion that no instance could apply.

**Cause.** The leader checks the database before `max_backlog_count`, and the client omitted the vote only after `BACKLOG_FULL`.

**Fix.** It omits it after both, if the refused acquire was the only one that the branch sent. The other refusals before that check are transient or local.

**Tests.** `BranchTest.branchRefusedForItsDatabaseSendsNoVote`; `branchWhoseEarlierAcquireMayBeLogged*` guards the vote that a barrier needs.
