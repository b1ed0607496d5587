# Requests without an id shared a business key

**Found** by a model, reading the code. A record `Checkout(customer, requestId)` with a null id gave all orders of a customer one key.

**Cause.** A null component, or a null property in a format, has the text "null".

**Fix.** **Partial.** A null id must remove or fail the key, and a null coupon must keep it (retest-01-null-component-removes-key.md). The two differ only in their names, so no rule on values can be right for both. The call is now refused if the name denotes a request's identifier. [A wider rule](null-coupon-id-is-refused.md) failed ordinary orders.
Refusing every null was rejected, because it fails each order without a coupon that 0.4 served correctly. Adding a hash of the other arguments was rejected, because a retry with another trace header would pay twice.

**Test.** `KeyExpressionTest.absentIdBesideAnotherValueIsRefused`. `absentIdWithAnotherNameIsRefused` is expected to fail.

**Cost.** A key with a null `requestId` needs a default.

**Why no fix exists.** Two requests with the equal arguments `Checkout(7, null)` are one order and its retry if the null is a coupon, and two orders if it is an id. A hash of the arguments, stored with the key, does not separate them either.
