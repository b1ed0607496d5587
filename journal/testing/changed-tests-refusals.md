# Tests that the completed refusals changed

| Test | Change | Reason |
|---|---|---|
| `ServerPair.enableSynchronousReplication` | Sets the timeout and the wait point | The defaults are refused; `SemiSynchronousTest` checks that |
| `UndoKnownIssueTest#undoOfDebitRestoresModificationTime` | Now `ModificationTimeTest#undoOfDebitRestoresUndeclaredTime`, on PostgreSQL instead of SQLite | It passes |
| `UndoKnownIssueTest#undoRestoresModificationTimeThatTriggerAssigns` | Replaced by `ModificationTimeTest#triggerThatAssignsTheClockIsADeclaration` and `#otherTriggerNeedsADeclaration` | Such a trigger declares that the time may advance. The old assertion still does not hold |
| `UndoKnownIssueTest#undoRestoresRowIdThatAnotherInsertHasTaken` | Replaced by `ImplicitRowIdTest` | The id still changes, but SQL that names it is refused |
| `UndoKnownIssueTest#undoOfParentOfOrphanAmongManyUnindexedChildrenIsNoConflict` | Replaced by `AdoptedOrphanTest` | A violated validated key is an assumption, with a test of the parked undo |
| `RejectedUndoTest#deleteOfRowWithInvalidVirtualValueIsRefused` | Now `#rowWithInvalidVirtualValueIsRestored` | The undo succeeds |
| `RejectedUndoTest#undoSucceedsAfterTheInputOfACheckHasChanged` | Replaced by the first case of `MutableCheckTest` | Its delete is refused |
| `RejectedUndoTest#deleteOfUnrestorableRowIsRefused`, `#trialRestoresTheRowsThatACheckReads` | Declare their checks safe | They test the trial, which a refusal would precede |
| `RejectedUndoTest#trialIgnoresTheInputFormatsOfItsSession`, `#trialFiresNoDeferredTriggerOfAnotherTable` | Their function is `IMMUTABLE` | The same; a stored function still causes a trial |
| `RejectedUndoTest#insertIsRefusedIfAPublicationForbidsItsDelete` | Caches the definition before the publication exists | Stricter |
| `SqliteUndoTest`, both tests of row ids | Select rows by key or by a subquery | `rowid = 1` is refused. The assertions and the seed are unchanged |
| `ReservationTest` | Declares `quota.updated_at` | Names no longer count |
| `PostgresqlImplicitCallTest` | Declares its two checks safe | They call volatile functions, and the tests need an accepted update before a function begins to write |
| `NewOverloadTest#localQueryNoticesTheFirstOverloadOfABuiltInFunction` | Now a case of `#valueOfANewFunctionIsValidatedAtOnce` | It passes |

**Independent review.** Each replacement of a passing test is as strict as before. Three tests that were expected to fail still would: a trigger's time, a reused row id and an orphan under a
validated key became a declared exception, a refusal and an assumption. One guarantee of release 0.3 was dropped without a changed test, and is restored: an undo never advances an undeclared creation time.
