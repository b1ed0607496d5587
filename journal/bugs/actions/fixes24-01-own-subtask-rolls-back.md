# A transaction's own unwrapped subtask rolls it back (open)

**Found by** a model, testing the real system (fixes24/01). It is a cost of 081fe8be.

**Symptom.** Transactions in a parallel stream sent GET requests to a participant from their own `ForkJoinTask` subtasks. Only 13 to 24 of 50 committed.

**Cause.** A joining worker runs those subtasks, and `FutureStages` refuses the writes and calls of every unwrapped task that runs there.

**Why it stays.** Accepting them is the earlier behaviour, in which undos deleted the confirmed inserts of other tasks (fixes21/01). A task does not record who has forked it,
so the transaction's own and an unrelated one have the same thread, context and JDK frames. A GET can write, so the method does not separate them either. `TransactionContext.wrap` records the owner, and avoids the failure.

**Test.** `ownTaskThatJoiningWorkerRunsCommits` in the starter's `KnownIssueTest` is expected to fail. It shows the refusal for a write in a future's task.
