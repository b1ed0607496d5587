# Tests changed with the checkout's cost

| Test | Change | Reason |
|---|---|---|
| `ServerPreparedWriteTest#frequentUpdateIsPreparedOnceAndUndone` and `#statementsThatAResetHasDeallocatedArePreparedAgain` | They expect three prepared statements instead of two | The commit's call is prepared too |
