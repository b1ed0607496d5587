# Requests without an id shared a business key

**Found** by a model, reading the code. A record `Checkout(customer, requestId)` with a null id gave all orders of a customer one key.

**Cause.** A null component, or a null property in a format, has the text "null".

**Fix.** **Partial.** A null id must remove or fail the key, and a null coupon must keep it (retest-01-null-component-removes-key.md). The two differ only in their names, so no rule on values can be right for both. The call is now refused if the name denotes a request's identifier. [A wider rule](null-coupon-id-is-refused.md) failed ordinary orders.
Refusing every null was rejected, because it fails each order without a coupon that 0.4 served correctly. Adding a hash of the other arguments was rejected, because a retry with another trace header would pay twice.

**Test.** `KeyExpressionTest.absentIdBesideAnotherValueIsRefused`. `absentIdWithAnotherNameIsRefused` is expected to fail.

**Cost.** A key with a null `requestId` needs a default.

**Why no fix exists.** Two requests with the equal arguments `Checkout(7, null)` are one order and its retry if the null is a coupon, and two orders if it is an id. A hash of the arguments, stored with the key, does not separate them either.

## A second attempt

**Fixed: a key without any value.** With `'%s/%s'.formatted(#p.customer, #p.attempt)` and two null properties, all such requests of all customers shared `null/null`. The call is now refused if every reference that the expression has evaluated is absent. That needs no name (`keyOfOnlyAbsentPropertiesIsRefused`).
It also refuses a key that is meant to be such a constant, until one operand has a default.

**Still open: a null beside a value.** The proof above is too strong. It excludes a rule that serves both programs, but a refusal is never a wrong answer. So the remaining choice is which correct programs to refuse. These were considered, and none was built:

| Option | Verdict |
|---|---|
| Refuse every null without a default | It ends the wrong answer, and fails every order without a coupon after the upgrade. Declared types cannot show that at startup. A narrower form was [a regression](null-coupon-id-is-refused.md) |
| Run the first request, and answer a duplicate of a key with a null with another error | A real retry of an order without a coupon then looks like a failure, which invites a second order. A listener that catches only `DuplicateTransactionException` is redelivered without end |
| The same, only if a stored hash of the arguments differs | It needs a new field in the log and the snapshots, fails a retry with a new timestamp, and misses equal arguments |
| Refuse unless another component is named like an id | `(customerId, attempt)` passes, and `(reference, coupon)` fails |

`absentPropertyWithAnotherNameIsRefusedInFormat` is expected to fail too.

## A third attempt

**Fixed: a request id whose name the check did not see.** In a format, `#headers['Idempotency-Key']`, `#request.getHeader('X-Request-Id')` and `#requestId?.trim()` gave the text "null", because the check read only the last property or method of a path. It now reads a lookup's literal key, accepts hyphens, and skips conversions such as `trim`
(`absentIdOfLookupIsRefusedInFormat`, `absentIdWithConversionIsRefusedInFormat`). The cost is that such a key needs a default, like one with a null `requestId`.

**Still open: a null with any other name.** Two more rules were considered and not built. Refusing a null that is named just `id` fails `Order(id, customer, orderNumber)`, whose `id` the database assigns later. Refusing a null anywhere behind a request id fails `#idempotencyKey.tenant` beside `#idempotencyKey.value`.
