# A migration was refused for a name that another service also uses

**Found by** a model that ran Flyway for two services with separate accounts, to test the [guard of indirect reads](copy-from-other-resource.md). That fix had caused the first two cases.

| Refused with 0A000 | Cause | Fix |
|---|---|---|
| `UPDATE invoice SET country = 2`, if the account may read another resource's table `country` | A foreign key makes the statement concern any table, and every word of it then counted as a table | In a parsed statement, only the relations of `MigrationEffects` count as tables |
| A write that fires the account's own `SECURITY DEFINER` trigger, if a later schema of its search path has a table of the same name | Such a routine counted as having every privilege | Only if another role owns it |
| `CREATE OR REPLACE FUNCTION`, if another service's trigger has a function of the same name | Callers were found by the unqualified name | Outside the home schema, a routine counts only if the account can change it |

**Test.** `OtherResourceMigrationTest#columnWithNameOfOtherTableIsNotRefused`, `#ownDefinerRoutineIgnoresInaccessibleTable` and `#replacedFunctionIgnoresEqualNameOfOtherAccount`.

**Cost.** None.

**Open.** Bodies are still matched as text. So a column in a `DO` block or a routine can count as another resource's table, and a replaced function counts as called by another service's function that calls one of the same name. Both only delay or refuse a migration.
