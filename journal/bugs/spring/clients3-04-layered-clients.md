# A Spring client over an HttpClient bean always rolled back

**Found by** a model, testing (clients3/04).

**Symptom.** Every call failed for lack of a receipt

**Cause.** Both layers began a call, and the inner header replaced the outer one

**Fix.** The JDK wrapper passes a request whose header belongs to an open call

**Test.** `CallFaultTest.clientsOverAWrappedJdkClientMakeOneCall`
