# A router's own lookup escapes the rollback

**Found** by a model, testing the real system (clients3/02). An insert through a router that overrides `determineTargetDataSource` stayed.

**Cause.** The guard checked the registered targets, not the returned connection. A connection that was borrowed before the global transaction escaped too.

**Fix.** A router's connection that is not Quorate's own gets a proxy. In a global transaction, it creates a statement only if it wraps one of Quorate's. A check in `getConnection` would have resolved lazy connections early. The cost is that a cast to the pool's connection class needs `unwrap`.

**Test.** `LifecycleTest.connectionOfRouterWithOwnLookupIsVerified`
