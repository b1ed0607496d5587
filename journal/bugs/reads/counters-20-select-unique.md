# `SELECT UNIQUE` returns duplicates on MariaDB

**Found by** a model that tested release 0.4.

**Symptom.** Two equal names were both returned.

**Cause.** The wrapper appended the primary key to the select list, and did not know this synonym of `DISTINCT`.

**Fix.** It appends no columns to a plain query. The two other lists of these keywords have the synonym.

**Test.** `DecidedReadShapeTest#resultsEqualThoseOfTheBareDriver`.

**Cost.** None.
