# Tests that changed with the statement guards

| Test | Change | Reason |
|---|---|---|
| `NewOverloadTest#writeAfterTheUndoNoticesTheFirstOverloadInAnEarlierTransaction`, expected to fail | Replaced by `#valueOfAnEarlierTransactionIsNotStoredAfterItsUndo`, with the same assertion and seven more queries | Its reader rolled the writer back after the query had returned. The query now waits for that writer, so another thread rolls back |
