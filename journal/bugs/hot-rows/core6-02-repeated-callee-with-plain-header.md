# A repeated callee with a receipt committed twice behind `getHeaderValue()`

**Found by** a model, testing the real system (core6/02).

**Symptom.** A proxy repeated a `beginCall` request. The service called the wallet with `getHeaderValue()`, the second time after one call fewer, and both debits committed.

**Cause.** [Markers](fixes5-02-repeated-relay.md) covered only callers without a receipt. A receipt does not count the branches behind a plain header either.

**Fix.** Every header lists the executions of all callers but the initiator, because a relay with a receipt can lie between the repeated service and the plain header. Only a callee without a receipt enlists markers, as before.

**Cost.** 17 bytes of header for each level of calls below the first. Behind a plain header, one marker for each caller with a receipt too.

**What remained**, until [receipts listed their executions](../consensus/repeated-call-with-mixed-writes.md). One execution writes only behind plain headers, and the one whose receipt arrives writes only counted branches. Those have random ids, so nothing contradicts the marker.

**Failed attempt.** Markers for every counted branch made that test pass. But every call then took another round trip and member, and a transaction of 1,000 calls, which commits today, failed at the 501st with `LIMIT_EXCEEDED`.

**Test.** `RepeatedCallTest`.

**Closed** in release 0.4 by `journal/decisions/coordinator/mandatory-receipts.md`.
