# pgJDBC's `CopyManager` bypasses undo mode

**This bug is open.** A model found it on the real system, and release 0.4 has it too.

**Symptom.** Outside a global transaction, `COPY TO` exported an undone value. `COPY FROM` needed no scope, and inserted a key that an undecided delete had locked.

**Cause.** `unwrap` returns the driver's connection, whose statements the wrapper never sees.

**Options, on paper only.** Refusing the unwrap breaks every bulk import, and `PGConnection` also serves notifications and large objects. A wait at the unwrap knows no table, and misses later writers.
A fix needs proxies of pgJDBC's internal `BaseConnection` and `QueryExecutor`, so that it can validate at the end of each copy, and a buffer for an export. It was not attempted.

**Test.** `UnwrappedCopyTest`, which is expected to fail.
