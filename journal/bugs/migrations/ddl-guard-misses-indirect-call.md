# The DDL guard missed a function that a check calls indirectly

**Found by** a model that read the code. A test reproduced it.

**Cause.** The guard looked only for the triggers, checks and indexes that depend on the replaced function itself.

**Fix.** It follows the callers, by `pg_depend` and by the name before a parenthesis in their source. It finds no caller that the wrapper does not wait for. An event trigger cannot tell a new function from a replaced one, so this applies only to `OR REPLACE` and `ALTER`.

**Test.** `PostgresqlGuardTest#replacementOfIndirectlyCalledFunctionIsRejected`.

## A failed attempt for `DETACH PARTITION`

Counting it as a change of the partitioned table rejected the harmful statement. It also rejected the detachment of an empty partition beside a write to another one, after 2 s with the table locked (`PostgresqlGuardTest#additiveAndUnrelatedDdlPasses`).
Retention jobs run that statement under load, so the change was removed. A record names only the root table. To find its partition, the guard would have to decode the payload in PL/pgSQL, and a row's `xmin` does not show a delete.
`PostgresqlGuardTest#detachmentOfWrittenPartitionIsRejected` is expected to fail.
