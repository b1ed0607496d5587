# An ordered write ran out of MySQL's sort memory

**Found by** a model, testing the real system.

**Symptom.** `UPDATE ... ORDER BY ... LIMIT` failed on a table with a 3 MB JSON document. The bare driver succeeded.

**Cause.** The query for the before images has the write's `ORDER BY` and selects every column, which MySQL copies into its sort buffer.

**Fix.** On MySQL, if the table has a text, binary, JSON or spatial column, that query selects only the keys. A second one reads the images, which are
then put in the order of the keys. It costs a round trip.

**What remains.** InnoDB exposes no row id, so a second query cannot find the rows of a table without a key. That write still fails, before any change.
A hint for a larger buffer was rejected: it only moves the limit, and overrides the operator's bound on memory.

**Test.** `LargeRowSortTest`, in which `orderedWriteWithoutKeySucceeds` is expected to fail.
