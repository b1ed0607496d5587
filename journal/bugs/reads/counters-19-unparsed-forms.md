# A form that the analysis does not understand returns undone rows

**Found by** a model that tested release 0.4.

**Symptom.** `NATURAL JOIN`, `FROM ONLY` and a partition returned an undone update. `IN` with 10,001 ids, or a function of a parameter, missed a row whose delete was undone.

**Cause.** A table without a lookup or an identifiable row got no key at all.

**Fix.** A table without a known lookup counts as a whole; see [the decision](../../decisions/reads/decided-reads.md#release-05-reverses-the-provisional-default).

**Test.** `CommittedStateTest`.

**Cost.** Such a query waits for every writer of its table.
