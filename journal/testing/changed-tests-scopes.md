# Tests that changed with write scopes

| Test | Change | Reason |
|---|---|---|
| `KnownIssueTest#writeThatLosesItsContextIsUndone`, expected to fail | Replaced by `ScopeTest#writeThatLosesItsContextIsRefused` | The default refuses the write. The new test asserts the refusal and that no row exists |
| `LocalTransactionTest#suspensionKeepsMutableKeyBesideSynchronization`, expected to fail | Passes for all four suspensions | The class declares its shared and hidden resources. `#suspensionRefusesUndeclaredMutableResource` covers undeclared ones |
| `LocalTransactionTest#suspensionKeepsValuesAndHidesBuffers` | Its record's key is `record` | `tenant` is declared, and would not test the rule for immutable values |
| `ConfigurationTest#invalidPropertyStopsTheStartup` | Two rows for a missing `strict` are deleted | It has a default, which `ScopeTest` runs with |
| `ConnectionContractTest#strictModeRefusesLocalWritesExceptToExcludedTables` | Uses the default | `enableStrictMode` is removed |
| `ServiceInstance`, `AccountService`, and the wrappers of `DatabaseFailureTest`, `PoolSettingsTest`, `ReplayedValueTest`, `RestoredGroupTest`, `SkippedRollbackTest` and `TenantPoolTest` | Disable strict mode | It was off before; they test local writes from many threads |

## Review

Each row was compared with its diff from release 0.3. Every replacement is as strict, and no guarantee was dropped. The tests that disable strict mode run with the setting
that they had before. That leaves the default to `ScopeTest`, `TestContextScopeTest`, `WriteScopeTest`, a few single tests and the example; `journal/testing/testing-scopes.md` lists what else was run with it.
