# An undo issued an undeclared version again

**Found by.** A model, reading the code and the documents; another reproduced it.

**Symptom.** A stale save overwrote a committed write.

**Cause.** Only the starter required a declaration.

**Fix.** The plain wrapper too refuses a global update of an undeclared number that is named like a version. The cost is an upgrade step. A
version under another name still needs its declaration, and gets only a warning: [its SQL equals that of business data](../../decisions/undo/version-columns.md).

**Test.** `UndoneDependencyTest#updateOfUndeclaredVersionIsRefusedByDefault`.
