# An existence check or a delete hides an undone read

**Found by** a model that tested release 0.4.

**Symptom.** A thread read a stock with an undecided debit, counted or locked the row, and saved the stock after the undo. A delete committed too.

**Cause.** Any later query of the row superseded the earlier one, and a delete did not count as an overwrite.

**Fix.** A query supersedes another only if it returns every column that the other uses. A delete is validated like an update.

**Test.** `DecidedReadTest#laterQuerySupersedesOnlyTheColumnsThatItReturns`.

**Cost.** A save after a partial new read can fail once with 40001.
