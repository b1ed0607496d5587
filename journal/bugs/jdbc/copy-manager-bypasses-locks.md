# pgJDBC's `CopyManager` bypasses undo mode

**This bug is open.** A model found it on the real system, and release 0.4 has it too.

**Symptom.** Outside a global transaction, `COPY TO` exported an undone value. `COPY FROM` needed no scope, and inserted a key that an undecided delete had locked.

**Cause.** `unwrap` returns the driver's connection, whose statements the wrapper never sees.

**Options, on paper only.** Refusing the unwrap breaks every bulk import, and `PGConnection` also serves notifications and large objects. A wait at the unwrap knows no table, and misses later writers.
`GuardedCopy` already intercepts each copy of a migration. Its guard would be exact here too, but stops the table's global writes for a whole import. A validation at the end of the copy avoids that, and needs a buffer for an export. Neither was attempted.

**Test.** `UnwrappedCopyTest`, which is expected to fail.
