# After `quorate migrate`, a query missed the writers of a new inheritance child

**Found by** a model that tested the real system.

**Cause.** A query of the parent takes the children's keys from a cached definition. `TableIdentities` did not include the children, so the command did not [wait for the caches](query-uses-former-key.md).

**Fix.** It includes them. A partition has the keys of its root, so a new one still causes no wait.

**Cost.** Global writes wait 11 s longer after a migration that adds or removes such a child.

**Test.** `MigrationRaceTest#queryWithACachedParentReturnsNoUndoneRowOfANewChild`.

**Open.** By the code, the same DDL without the command has that gap, like a table that becomes a partition.
