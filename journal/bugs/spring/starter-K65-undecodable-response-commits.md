# A call whose response could not be decoded committed

**Found** by a model, testing the real system. A `WebClient` body over the codec's limit threw, and its debit committed in 10 of 10 orders. Malformed JSON did the same with every client.

**Cause.** The decoder runs after the interceptor or filter has recorded the receipt.

**Fix.** An exception after a status below 400 rolls back. `DecodedResponses` sees it for `WebClient`, the method handler for Feign, and an observation handler (`RestFailures`) for `RestClient` and `RestTemplate`. An `ObservationPredicate` of the application that disables `http.client.requests` also disables that handler.

**Test.** `LostResultTest.undecodableResponseRollsBack`

**Cost.** One observation for each `RestClient` or `RestTemplate` call in a transaction, if the client had no registry. No wait.
