# A replaced check or trigger was not noticed for 10 s

**Found by.** A model that tested release 0.4. A write was accepted that a new instance refuses, and its undo was parked.

**Cause.** The fingerprint has the number of checks and the oids of triggers, which a replacement keeps.

**Fix.** Each check of a definition also tests that the checks' oids still exist, the triggers' row versions, and forced row security. The fingerprint's function is unchanged, because instances of 0.4 share it. `SET UNLOGGED` [came later](unlogged-table-takes-writes.md).

**Test.** `RecordedDefinitionTest#replacedCheckIsNoticedByTheNextWrite`.

**Cost.** One lookup in the server's catalog cache for each check constraint of a written table, inside the existing statement. Its time was not measured.
