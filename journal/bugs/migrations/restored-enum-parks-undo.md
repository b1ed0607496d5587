# After the restore of a dump, an undo reported a renamed enum value

**Found by** a model that tested the real system. The [identities of columns](../../decisions/migrations/column-identities.md) had caused it.

**Cause.** A record had a hash of the labels in the order of their creation. A dump creates them in their sort order, which differs after `ADD VALUE ... BEFORE`.

**Fix.** The hash is that of the sort order, and the undo compares it with as many of the oldest labels as were recorded. Sorting by name was rejected, because it misses a swap of two labels.
The undo is still a conflict if such a value is added between the write and the dump.

**Test.** `RecordedDefinitionTest#recreatedEnumIsCompatibleAndSwappedLabelsAreAConflict`.
