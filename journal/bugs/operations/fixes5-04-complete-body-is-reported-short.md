# A complete body counted as short

**Found by** a model, testing the fix of fixes5/01 (fixes5/04).

**Symptom.** A call rolled back after a status handler had read its body

**Cause.** Each `getBody` counted from zero

**Fix.** The streams of a response share one count

**Test.** `CallFaultTest.bodyThatAStatusHandlerHasReadCommits`
