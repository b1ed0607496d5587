# The action store missed its tables in a later schema of the search path

**Found by.** A model, testing the [fix for a tenant's pool](../actions/tenant-pool-loses-action.md) (fixes20/02), which had caused it.

**Symptom.** With `currentSchema=shop,public` and the tables in `public`, a service failed to start: `relation "shop.quorate_tcc_resource" does not exist`.

**Cause.** The store found its tables along the search path, and qualified them with the home schema.

**Fix.** It keeps the names that it resolves when it opens.

**Test.** `StoreSearchPathTest`.
