# The SDK undid a `SET LOCAL` of the wrapped pool at once

**Found by** a model that tested the real system. It is a regression, which no release has.

**Symptom.** After `database.query("SET LOCAL search_path = tenant_a")`, the next query wrote to `public`. After `SET LOCAL ROLE`, an update bypassed row-level security. Both committed.

**Cause.** The SDK imitated the bare pool, where a query is its own transaction. The manual, release 0.4 and Java let such a setting span the branch.

**Fix.** Only the commit of a local transaction restores settings.

**Test.** `conformance.test.ts`: "outside a local transaction, ... spans the branch". It replaces a scenario that pinned the bug.

**Cost.** None. It saves two round trips for each such setting.
