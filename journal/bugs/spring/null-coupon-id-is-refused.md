# A key with a null `couponId` failed its call

**Found** by a model, testing the real system. Orders without a coupon or a phone number got the status 500. Release 0.4 commits them.

**Cause.** [The check for a null request id](null-id-shares-key.md) refused every name that ends like an identifier, including those of other objects.

**Fix.** It refuses only names of a request's identifier, such as `requestId` and `idempotencyKey`.
Refusing a record only if none of its identifiers has a value was rejected: `(customerId, requestId)` would then share its key again.

**Test.** `KeyExpressionTest.absentIdOfAnotherObjectKeepsTheKey`

**Cost.** A null `orderId` in a record is part of the key's text again, as in 0.4.
