# MariaDB: an aliased delete from a table without a key was a syntax error

**Found by** a model, testing the real system (clients7/04).

**Symptom.** Hibernate's `DELETE x FROM t x` for an element collection failed with 42000.

**Cause.** The capture appended `RETURNING`, which the multi-table syntax lacks.

**Fix.** That syntax uses the locked rows as its images and checks the count, as on MySQL.

**Test.** `GeneratedWriteSyntaxTest#multiTableSyntaxDeletesRowsWithoutKey`.
