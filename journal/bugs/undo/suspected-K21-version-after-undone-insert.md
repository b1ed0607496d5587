# Versions restart after an undone insert

**Found by.** A model, reading the code and the documents; another reproduced it.

**Symptom.** A client loads an undecided insert with version 0. That is undone, the key is inserted again, and the client's save overwrites
the new row.

**Cause.** The undo deletes the row, and with it the used version.

**Fix.** The thread that has read is covered by the validation of its latest read (K12). **A value that returns on another thread or
instance is not.**

That save, `UPDATE ... WHERE id = 1 AND version = 0`, equals in text, parameters and history the rightful save by a holder of the second
insert's entity, so nothing can accept one and refuse the other. A tombstone that raises the second insert's version refuses both: a retried
checkout that inserts and then updates its order would fail, be undone, and fail again for ever. The only other point is the first read,
which would have to wait for the coordinator, against the promise that a plain read needs none. The bare database has the same fault after a
delete and an insert. A key that is never used twice avoids it.

**Test.** The script `suspected/known-K21` has the case of one thread.
`SessionKnownIssueTest#saveOfUndoneInsertOnAnotherThreadMatchesNoLaterRow` is expected to fail.

Closed in release 0.4, except for provisional results: [local queries return only decided rows](../../decisions/reads/decided-reads.md).
