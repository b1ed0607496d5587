# Restoring a setting changed the search path, or what a deferred trigger saw

**Found by** a model, testing the fixes for release 0.5.

**Symptom.** After `setSchema` and `SET search_path`, the commit of any `SET LOCAL` sent later writes to the first schema. A second connection's query removed the setting that a pending deferred trigger read.

**Cause.** Each restoration and each local rollback repeated `setSchema`. A switch of connections swapped their settings before the triggers had fired.

**Fix.** A saved search path and the savepoint now record which `setSchema` call they include, so only a later call is repeated. Pending triggers fire before a swap.

**Tests.** `HiddenEffectTest`: `searchPathOutlastsLocalTransactionsAfterSetSchema` and `deferredTriggerGetsSettingsOfItsConnection`.

**Cost.** One catalog query for a swap that follows a write.
