# Two groups granted the same lock before the database had stored a move

**Found by** the simulator's combined run, which a model wrote, in about 1 of 400 seeds.

**Symptom.** A resource moved from A to B, and A lost that move. Two transactions that began after the recovery held one write lock, one from each group.
In another run, A served an outdated copy after it had lost a move to B and back, and the repair then dropped that copy's live locks.

**Cause.** Rule G6 relied on the database's epoch. But B grants locks from its installation on, and the database stores the epoch only with B's first batch.

**Options.**

| Option | Verdict |
|---|---|
| B grants nothing before its first batch | Rejected without a test. It would close the gap, but on SQLite a branch can hold the only writer while it acquires, and that batch needs the writer. Every ordinary move could stall |
| A waits for all groups without a limit | One group that stays down would keep every recovered resource from serving |
| **A asks all groups at the first claim, and waits up to 5 s** | Chosen. If the owner of a later epoch answers, A drops its copy and redirects. Any other later epoch refuses the claim, and the status asks for `resources move` |
| The same, and A always refuses | Tried first. `LostMoveTest.moveThatNoInstanceHasUsedDoesNotReplaceALaterOne` showed that this needs an operator where none was needed |

**What remained,** until [the timeout was removed](silent-new-owner-shares-locks.md): B must be silent for those 5 s, and must have granted a lock without ever applying a batch. Its later commits fail on A's checkpoint.

**Tests.** `ResourceMoveTest.recoveredSourceFollowsAMoveThatTheDatabaseHasNotStored`.

**Cost.** Three additive fields between groups, used from format version 5. After a forced recovery, a resource's first claim takes one round trip to all groups, or 5 s if one is down.
So does the first claim of a new resource in a group that was ever recovered.
