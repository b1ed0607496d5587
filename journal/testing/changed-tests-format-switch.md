# Tests changed for format version 4 and the memory participants

| Test | Change | Reason |
|---|---|---|
| `GroupStateTest`, the entry of a later format version | Uses version 5 instead of 4 | Version 4 is now supported |
| `LockTableTest`, `RandomLog` | Use `FormatVersions.LATEST` | It replaces `GroupState.FORMAT_VERSION` |
| The coordinator's `TestCluster` | Applies each leader's first entry when it is created | A node serves no client before that entry has set the format version |
| `ReleaseDataTest.pendingWorkSettles` | Adds two archives of 5c106b41, and enables version 4 before its last transaction | Release 0.3 applies credits at once, so its archives start with other balances |
| `MemoryDatabaseTest.creditIsSpendableOnceAndOnlyAfterItsConfirmation` | Replaced by `creditIsAppliedOnceByItsLocalCommit` and `undoOfCreditIsAppliedOnce` | Credits are not deferred. The write lock keeps others from spending one, which `MemoryLocksTest` and `AuditCheckTest` check |

## Review

A second person compared each row with the diff from 5c106b41. No replacement is weaker.

- The audit is stricter. It requires exactly one write for each row of a branch, also in a transaction with a credit, and only debits may overlap.
- A `memory` participant now fails on a confirm, where it used to apply credits. The benchmark therefore sends no confirms.
  The simulator's `BranchRun`, `PhaseTwoTest` and `ReleasedUndoRecordTest` still vote `PREPARED_DEFERRED`.
- The coordinator's tests and `RandomLog` now run at format version 4 by default, so fewer tests cover version 3.
