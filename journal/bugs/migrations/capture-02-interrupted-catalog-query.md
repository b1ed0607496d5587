# An interrupted catalog query parked an undo on MariaDB

**Found by.** A model that tested release 0.4. After `KILL QUERY`, the undo reported that the key had changed to none.

**Cause.** MariaDB turns the interruption into a warning and returns no rows. Only the warning for a locked table was recognized.

**Fix.** The query is also repeated after the warnings for an interruption, a timeout and a deadlock.

**Test.** `SkippedDefinitionTest#interruptedCatalogQueryIsRepeated`, with a stub.
