# After `quorate migrate`, a query missed the writers of a new inheritance child

**Found by** a model that tested the real system.

**Cause.** A query of the parent takes the children's keys from a cached definition. `TableIdentities` did not include the children, so the command did not [wait for the caches](query-uses-former-key.md).

**Fix.** It includes them. A partition has the keys of its root, so a new one still causes no wait.

**Cost.** Global writes wait 11 s longer after a migration that adds or removes such a child.

**Test.** `MigrationRaceTest#queryWithACachedParentReturnsNoUndoneRowOfANewChild`.

**Open.** By the code, the same DDL without the command has that gap, like a table that becomes a partition.

## After an interrupted run

A model read that a run which follows an interrupted one compares the definitions only from its own start, so `quorate migrate -- true` released the fence at once. A run that finds the fence now always keeps it for the 11 s.
That delays each release after an interruption. The second case of `queryWithACachedParentReturnsNoUndoneRowOfANewChild` shows it.
