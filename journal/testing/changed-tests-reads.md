# Tests that changed with decided reads

## Given the opt-out

Their subject is the validation before a write, which needs a dirty local read. `@ProvisionalReads` gives them that, and no assertion has changed.

| Class | Methods |
|---|---|
| `EarlierReadTest`, `LaterWriterTest`, `RepeatedQueryTest`, `WriteRetryTest`, `CachedEntityTest` | All earlier ones |
| `UndoneReadTest`, `ReadAfterRollbackTest`, `TenantPoolTest`, `ReplayedValueTest`, `IsolationBySqlTest`, `SessionKnownIssueTest` | The annotated ones: 6, 3, 2, 2, 1 and 1 |
| `RequestReadTest` | Its query has the comment `quorate:provisional` |

`ReadValidationRun` keeps the default mode, and now also decides its writers while a query waits.

## Replaced

All were expected to fail. Most saved a literal 7, which the query no longer returns; the replacements save what they read.

| Removed | Replacement |
|---|---|
| `ReadKnownIssueTest#retryThatReadsANewRowDoesNotSaveUndoneValue`, `#undoneValueThatPassesToAnotherThreadIsNotSaved`, `#threadDoesNotCopyUndoneValueToAnotherRowOnAnotherConnection` | `DecidedReadTest#valueThatAnyThreadOrConnectionSavesIsNotUndone` |
| `ReadKnownIssueTest#writeThatDoesNotUseAnUndoneValueSucceeds` | `DecidedReadTest#writeAfterAReadThatMetAnUndoSucceeds` |
| `ReadKnownIssueTest#readOnlyRequestReturnsNoUndoneValue` | `DecidedReadTest#keyedReadCoversValuesAbsenceAndAggregates` |
| `ReadKnownIssueTest#valueOfARolledBackGlobalTransactionIsNotSaved` | `DecidedReadTest#ownRolledBackValueCanBeSavedAsOnTheBareDatabase`, an assumption |
| `CachedEntityTest#omittedWriteWithoutSaveFails` | `#assignmentOfAnUndoneValueWithoutSaveIsStored` |
| `CachedEntityTest#globalTransactionThatFindsUndoneEntityOfLargeScanRollsBack` | `#globalTransactionFindsNoUndoneEntityOfLargeScan` |

`SessionKnownIssueTest#saveOfUndoneInsertOnAnotherThreadMatchesNoLaterRow` now saves the versions that it has read, of which there is none.
`ReadKnownIssueTest#undoneValueOfAnOpenScanIsNotSaved` passes unchanged, because an exhausted result can be compared.

## Independent check

The diff matches this list. The opt-outs changed no assertion, and every removed test was expected to fail, so no guarantee of 0.3 was dropped. The replacements cover decided
results only: a provisional one can still be cached, or saved on another thread.
