# An acquire was applied after its outcome, and its write was never undone

**Symptom.** Simulator seed 14001329 violated `ValidReadsSeeNoUndoneWrite`: a transaction had rolled back, and its write stayed. No release has the bug, which came with the reuse of acceptances (R1).

**Cause.** A leader reuses a branch's acceptance until it appends the outcome, and assumed that an earlier acquire is then applied earlier. But an entry applies its deliveries before its acquires.
When the outcome arrived in the same turn as the acquire, but after it, the acquire opened a new participation behind the outcome. It was granted without asking the home group, which then forgot the
transaction, so the next sweep discarded the locks without an undo (R5).

A turn usually reads messages before it serves requests. The order is reversed for an acquire that resumes on a message, as a contended one does when its priority arrives.

**Fix.** `Proposals` ends the open entry before it adds an outcome or a discard, if that entry has an acquire. The usual order of a turn never causes this.

**Rejected.** Applying acquires before deliveries would change how old logs replay, and would keep an entry from passing on a lock that it frees.

**Tests.** `MembershipTest.undoCoversAGrantThatPrecedesTheRollbackInOneTurn` and `waiterThatPrecedesTheRollbackInOneTurnIsNeverGranted` fail without the fix.
