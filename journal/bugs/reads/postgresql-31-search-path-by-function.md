# A function changed the schema unnoticed

**Found by.** A model, testing the running system.

**Symptom.** A read was validated against another tenant's table.

**Cause.** Only `set_config` in the statement itself counted.

**Fix.** A body that may change a setting makes the wrapper read the namespace again.

**Test.** `TenantPoolTest#readIsValidatedInSchemaThatFunctionSelects`.
