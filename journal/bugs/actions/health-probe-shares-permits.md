# Requests that waited for revocations failed the health probe

**Found by** a model that read the code. A test with an embedded cluster confirmed it.

**Symptom.** On a node without a majority, `/health` answered 503 while 32 scrapes or console requests were waiting.

**Cause.** Each of them holds one of 32 permits for 1.5 s, and the probe needed one too.

**Fix.** `/health` has its own permits.

**Test.** `RevocationTest.requestsThatWaitForRevocationsDoNotFailTheHealthProbe`.
