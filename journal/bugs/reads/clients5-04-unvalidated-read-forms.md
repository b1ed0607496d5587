# Four forms of query were not validated

**Found by** a model that compared results before and after an undo.

**Symptom.** A transaction read an undecided write, saved the value and committed. The write was then undone.

| Form | Cause | Fix |
|---|---|---|
| SQLite: WHERE or ON uses an alias of the select list | The join seemed to remove no row, so the result gave its keys | `Scope.mayUseAlias`; the result then gives no keys. An alias may also be a string, which ORDER BY had missed on MariaDB and MySQL too |
| SQLite: a name in single quotes | A string was no relation | `StringIdentifiers` converts such tokens in the lexer, so writes and aliases work too |
| `(SELECT sum(outer.column))` | Aggregates in subqueries were taken for their own | `QueryBinder.hasNestedAggregate` resolves the arguments, so that `(SELECT sum(amount) FROM line ...)` stays selective |
| `FOUND_ROWS()` after a join that was read in part | The keys cover only the rows that were read | The call is refused |

**Rejected.** Widening the keys at `FOUND_ROWS()`: the query's transaction may have ended, and a replay narrows them again. Keys for the whole table after every partly read join would slow each lookup of a first row.

**Tests.** `ReadKeyTest.resultDoesNotLimitAJoinWhoseAliasRemovesOrMovesRows`, `resultDoesNotLimitAJoinThatASubqueryAggregates` and `stringIsANameWhereSqliteExpectsOne`;
`SqliteTest.tableMayBeNamedByAString`; `MysqlValidStatementTest.foundRowsNeedsAllRowsOfAJoinWhoseResultGivesItsKeys`.
