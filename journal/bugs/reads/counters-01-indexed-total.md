# A total by an index includes undone writes

**Found by** a model that tested release 0.4.

**Symptom.** On a table with a reservable column, `count(*) OVER ()` by category counted an undone insert.

**Cause.** The keys of the returned rows replaced the index value, so that a page would not wait for debits that also count a sale.

**Fix.** The query keeps the index value. Those debits have marks of their own from format version 5 on.

**Test.** `CommittedStateTest`. `DecidedReadTest#productPageDoesNotWaitForDebits` covers the debits.

**Cost.** Before the switch to version 5, such a page waits for those buyers.
