# A deferred trigger wrote to another connection's schema

**Found by** a model, testing release 0.5. It is a regression: 0.4 refused connections with different schemas in one branch.

**Symptom.** A connection with `setSchema("tenant_a")` inserted a row, a later one ran a query, and the deferred trigger's row was committed in the later one's schema.

**Cause.** Pending triggers fired before a swap of the settings that SQL had made, but not before a `setSchema` or its reset.

**Fix.** They fire before a statement changes the schema. A call without a statement restores the search path afterwards, because it can run inside another connection's local transaction.

**Test.** `HiddenEffectTest#deferredTriggerGetsSchemaOfItsConnection`.

**Cost.** After a write on PostgreSQL, one catalog query for a change of the schema, and three round trips for each call, such as `prepareStatement`, of a connection with another schema. Repeating `setSchema` with the same name costs nothing.

A second test found that earlier triggers still got a schema that follows a write of a later local transaction. That `setSchema` is now refused, as in 0.4, if the branch has written to a table with a deferrable trigger. On an unwrapped connection, they fire before it, or it is refused inside a local transaction.
The tests are `setSchemaAfterWriteIsRefusedOnlyWithEarlierDeferredTriggers` and `deferredTriggerPrecedesSetSchemaOfUnwrappedConnection`.
