# A suspension lost changes inside collections and embedded values

**Found** by a model, testing the real system. 15 of 15 transactions committed without the change.

**Cause.** The dirty check relied on a collection's flag, which Hibernate sets for an element only in its flush. It skipped embedded collections and the inverse side of a cascade.

**Fix.** `AttributeValues` compares elements with the collection's stored snapshot, recursively and without a session. `equalsSnapshot` needs the session, which is closed by then. The check after a merge copies the elements too.

**Test.** `SuspensionTest.nestedChangeOfReturnedEntityIsRefused`

**Cost.** None for a checkout.
