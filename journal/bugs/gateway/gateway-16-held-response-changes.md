# A held response changed after it was sent

**Found by** a model that tested the real system (gateway/16).

**Symptom.** A cut body, or a 500 that became a 200, committed.

**Cause.** The held head stayed writable, and `headersSent` stayed false.

**Fix.** The head is final from the first output, and a later header throws as in Node.js. A failure status rolls back whether it is in the head or was set later.

**Test.** `http.test.ts` compares five handlers with and without a transaction.

**Cost.** None.
