# A failed batch confirms entries that were rolled back

**Found** by a model, testing the real system (clients3/13). A local autocommit batch on MariaDB reported successes, and no row stayed.

**Cause.** MariaDB's driver nests two `BatchUpdateException`s, and the wrapper unwrapped one; the other's counts passed for those of kept entries. The same happened to an uncaptured batch after an error that keeps nothing, such as a lock timeout. Two drivers also keep entries that their counts call failed: Connector/J in a multi-statement query, and MariaDB's with server-side statements.

**Fix.** The counts of a rolled-back run are discarded. On MariaDB and MySQL, the kept entries commit one by one, so that a further failure has exact counts. Believing only the outer counts was not enough: it kept fewer rows than the driver. Where MariaDB's driver splits a bulk command and keeps a part that it reports as failed, the wrapper keeps none, as the counts say.

**Test.** `FailedBatchTest`
