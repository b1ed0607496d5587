# The gateway accepted the commit token 0

**Found by** a model, testing release 0.4.

**Symptom.** A commit with 16 zeros as its token committed.

**Cause.** The client takes 0 for "no token", and then sends its own.

**Fix.** The gateway refuses that token with the status 400.

**Tests.** `GatewayTest#badRequestNamesItsCause`.
