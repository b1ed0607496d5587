# A local search path stayed in the pool

**Found by** a model, testing release 0.5. Two of its three cases are regressions from 0.4.

**Symptom.** After `SET LOCAL search_path` and `setSchema`, later requests on that pooled connection wrote to the tenant's tables.

**Cause.** The wrapper saved the search path at the first `setSchema`, when SQL had already changed it. It finally restored that value for the session. And a branch applies `setSchema` only at the next call, so one directly before `close` never ended a `SET search_path`.

**Fix.** It saves the search path before the first statement that names it, also outside a branch. An unapplied `setSchema` of a closed connection resets the search path.

**Tests.** `HiddenEffectTest`: `searchPathBeforeSetSchemaDoesNotStayInPool` and `setSchemaBeforeCloseEndsSearchPath`.

A second test found the same for MySQL's `USE` and `setCatalog`, which now share the mechanism. Its test is `setCatalogEndsDatabaseOfUseStatement`.

**Cost.** One round trip for the first such statement of a borrowed connection.

**Open.** A search path that a routine or a computed name sets before the first `setSchema` is still saved. Outside a branch, so is one whose name is a parameter.
`HiddenEffectTest#searchPathOfRoutineDoesNotStayInPool` is expected to fail. Saving the search path before the first routine would fix it, but was not built: every branch that calls an uncommon function would pay a round trip.
