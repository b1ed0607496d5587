# Restoring a setting changed the search path, or what a deferred trigger saw

**Found by** a model, testing the fixes for release 0.5.

**Symptom.** After `setSchema` and `SET search_path`, the commit of any `SET LOCAL` sent later writes to the first schema. A second connection's query removed the setting that a pending deferred trigger read, or discarded such a search path. A `SET LOCAL` reverted an earlier `SET CONSTRAINTS`, also in Node.js.

**Cause.** Each restoration and each local rollback repeated `setSchema`. A switch of connections swapped their settings before the triggers had fired, and after the next one's `setSchema`. Firing triggers resets the modes of constraints.

**Fix.** A saved search path and the savepoint now record which `setSchema` call they include, so only a later call is repeated. Pending triggers fire before a swap, and `setSchema` follows it. A call without a statement restores the search path afterwards. Earlier triggers fire before `SET CONSTRAINTS`, and not again before a later setting.

**Tests.** `HiddenEffectTest`: `searchPathOutlastsLocalTransactionsAfterSetSchema`, `searchPathOutlastsOtherConnectionsSchema`, `deferredTriggerGetsSettingsOfItsConnection` and `localSettingKeepsConstraintsDeferred`. In `conformance.test.ts`, "a local setting keeps constraints deferred".

**Cost.** One catalog query for a swap or a `SET CONSTRAINTS` that follows a write. If SQL has set the search path, a call of a connection with another schema takes two more round trips.
