# A deeply nested result could be neither returned nor cancelled

**Found by** a model that tested the real system (gateway/14).

**Symptom.** The try had no response, and each cancel failed in the gateway.

**Cause.** A stored value was parsed and written again one level deeper, beyond Jackson's limit. The response's exception was dropped.

**Fix.** Stored text is embedded without parsing, which also frees records that are stuck. A response that cannot be encoded closes its connection. The size limit still counts the twice-encoded text, since a change would make the stored records unreadable to release 0.4.

**Test.** `GatewayTest.deepestResultIsReturnedAndCancelled`.

**Cost.** None.
