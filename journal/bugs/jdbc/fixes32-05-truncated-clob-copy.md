# The copy of a MariaDB `Clob` was truncated

**Found by** a model, testing the real system (fixes32/05).

**Symptom.** A transaction read the undecided `café credit=9` with `getClob`, and committed it after the undo to `café credit=1`. It is a regression of the fix of clients7/08.

**Cause.** `MariaDbClob` is also a `Blob`, whose `length()` counts characters. `ResultCopies` copied that number of bytes.

**Fix.** It reads the binary stream to its end.

**Cost.** None.

**Test.** `ResultCopiesTest`.
