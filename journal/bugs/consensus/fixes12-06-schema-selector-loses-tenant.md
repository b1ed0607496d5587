# A data source that selects a schema loses a mutable tenant key

**Found by** a model, testing the real system. During a suspension, a row was committed in the default schema.

**Cause.** `HiddenResources` restored the key only during the bean's `getConnection`. A lazy proxy and the wrapper borrow their connections at the first statement.

**Fix.** It also restores the key for each call of a lazy connection, and for each borrow from the wrapped pool.

**Test.** `LocalTransactionTest.lazyTargetAndPoolSeeMutableKeyDuringSuspension`
