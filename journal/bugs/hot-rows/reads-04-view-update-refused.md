# An update through a view was refused although it assigned no reservable column

**Found by** a model that tested the real system (reads/04, a regression of the check of uncaptured additions).

**Symptom.** `UPDATE product SET unit_price = ?` failed with 0A000 if the view only read a table with a reservable column.

**Cause.** Every assigned name that the base table lacked counted as a renamed counter.

**Fix.** It counts only if the view's definition selects the counter, and does not give that name to another column. A procedure that assigns a column of the counter's name in another table is still refused.

**Test.** `AdditionFormTest.uncapturedAdditionIsRefusedUnlessTheDatabaseChecksTheBound`.
