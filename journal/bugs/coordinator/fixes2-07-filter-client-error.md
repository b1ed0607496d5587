# A filter turned a handled 404 into a rollback

**Found by** a model that tested the fix of spring/16 (fixes2/07).

**Symptom.** With `statusError` on a `WebClient` bean, a caught 404 rolled the transaction back.

**Cause.** The starter's filter had become the outermost one, so it saw only the exception.

**Fix.** A second, innermost filter notes a 4xx response, which counts if the call ends without another one. Receipts still reveal a repeated write.

**Test.** `CallFaultTest.clientErrorThatFilterTurnsIntoExceptionCommits`.
