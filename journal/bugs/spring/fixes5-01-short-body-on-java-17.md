# A cut-off body still committed twice on Java 17

**Found by** a model, testing (fixes5/01).

**Symptom.** As clients3/01, with Feign and `RestTemplate`

**Cause.** That JDK's `HttpURLConnection` ends a short body without an exception

**Fix.** The stream's length is compared with `Content-Length`, unless the body is compressed

**Test.** `CallFaultTest.bodyThatEndsEarlyWithoutAnExceptionRollsBack`
