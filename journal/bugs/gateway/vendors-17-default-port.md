# A host pattern with a default port never matched

**Found by** a model that tested the real system (vendors/17).

**Symptom.** A call to `stock.test:443` was refused, or sent outside the transaction.

**Cause.** `URL.host` omits the scheme's default port.

**Fix.** Patterns are matched against the explicit port. An invalid URL now also rolls back.

**Test.** `http.test.ts`: "a host pattern matches the default port of a scheme".

**Cost.** None.
