# Unknown DDL did not wait, and a column named `period` did

**Found by.** A model that tested release 0.4. `DROP EXTENSION ... CASCADE`, a rule, a `NOT NULL` domain, a constrained partition and a trailing `PARTITION BY` each blocked an undo. A nullable column whose name is a keyword waited.

**Cause.** The classifier searched for forbidden words, also in names, and let everything else through.

**Fix.** It parses the harmless forms, and everything else waits; see [harmless-ddl](../../decisions/migrations/harmless-ddl.md).

**Test.** `DdlClassificationTest`.
