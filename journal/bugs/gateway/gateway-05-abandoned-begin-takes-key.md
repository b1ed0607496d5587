# A begin whose caller had gone took the business key

**Found by** a model that tested the real system (gateway/05).

**Symptom.** None of 23 retries succeeded.

**Cause.** The end of a connection cancelled nothing.

**Fix.** If the connection ends before the response is written, the gateway cancels the begin or rolls it back. A response that is written and never read still holds the key until its timeout.

**Test.** `GatewayTest.beginOfADisconnectedCallerTakesNoKey`.

**Cost.** None.
