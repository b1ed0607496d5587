# A repeated callee with a receipt committed twice behind `getHeaderValue()`

**Found by** a model, testing the real system (core6/02).

**Symptom.** A proxy repeated a `beginCall` request. The service called the wallet with `getHeaderValue()`, the second time after one call fewer, and both debits committed.

**Cause.** [Markers](bug-fixes5-02-repeated-relay.md) covered only callers without a receipt. A receipt does not count the branches behind a plain header either.

**Fix.** Every header lists the executions of all callers but the initiator, because a relay with a receipt can lie between the repeated service and the plain header. Only a callee without a receipt enlists markers, as before.

**Cost.** 17 bytes of header for each level of calls below the first. Behind a plain header, one marker for each caller with a receipt too.

**What remains.** One execution writes only behind plain headers, and the one whose receipt arrives writes only counted branches. Those have random ids, so nothing contradicts the marker.
Two fixes were only reasoned about, and are left to try. Markers for every counted branch would add a round trip and a member to every call, though most never use a plain header.
A receipt that lists its executions would change the receipt, the commit request and the log.

**Test.** `RepeatedCallTest`; `executionsThatWriteOnlyWithoutAndOnlyWithAReceiptRollBack` is expected to fail.
