# The check for lost updates failed or delayed correct updates, and skipped those of jOOQ

**Found by** a model, testing the fixes for release 0.5.

**Symptom.** On PostgreSQL, an update failed if the primary key had an enum column. On MySQL at READ COMMITTED, an update by an unindexed column waited for the locks of other rows. An update with schema-qualified columns was not checked.

**Cause.** The check bound the enum as VARCHAR. InnoDB skips a locked row that an update does not select, but not for a locking query. The parser allowed one qualifier, and none in `SET`.

**Fix.** PostgreSQL infers the type of a key's string. At that level, MySQL finds the keys without a lock, and then locks each row by its key and the update's condition. The parser accepts a schema, parentheses, an alias without `AS`, a cast of the new value, and other terms in a query's conjunction.

**Tests.** `LostUpdateTest`: `keyOfEnumTypeIsChecked`, `checkDoesNotWaitForRowThatUpdateSkips`, `filtersAliasesAndCastsAreChecked` and `qualifiedColumnsAreChecked`.

**Cost.** On MySQL at READ COMMITTED, one more round trip if the condition lacks the primary key. A row that begins to match between the check and the update is not checked. A table without a primary key, and an update with a `LIMIT`, can still wait.
