# Tests that the claim of a second schema changed

| Test | Change |
|---|---|
| `DatabaseMoveTest#missingFunctionIsCreatedInTheHomeSchemaBehindAnotherSchema` | The tenant's schema also has `quorate_owner`, and still no other table of Quorate |
| `AccountPrivilegeTest#visibleCascadeIntoUnreadableTableFails` | An administrator claims the schema first, since that refusal now precedes the tested one. The assertions are unchanged |

## Second reading

Both are as strict. The first still lists the schema's tables exactly, and the second changes only its setup.
