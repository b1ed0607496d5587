# A column default with a comparison skipped the migration guard

**Found by** a model, reading the code. A test on the database servers confirmed that the statement did not wait.

**Cause.** Only an identifier after an arithmetic symbol counted as a column, so `ADD n INT DEFAULT (100 < quantity)` was additive and could copy an undecided value.

**Fix.** Any identifier in a parenthesized default counts, except constants and the current time. Such DDL waits for the table's writers.

**Test.** `MigrationOverlapTest#indirectCopyOfRowsWaitsForTheirWriter`.
