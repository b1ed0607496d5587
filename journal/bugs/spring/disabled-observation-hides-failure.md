# A disabled observation hid a decoding failure

**Found** by a model, reading the code. With `http.client.requests` disabled, a debit whose response could not be decoded committed.

**Cause.** Only the observation of a `RestClient` or a `RestTemplate` sees that exception, and a predicate replaces it by one without handlers.

**Fix.** `RestFailures` wraps the registry's predicates. A transaction's request that one refuses is observed, but hidden from the application's handlers, which are wrapped at the first such request. A registry of the starter's own was rejected, because the methods that it would have to delegate are not public.
A predicate that is added after the client is built is not wrapped.

**Test.** `LostResultTest.undecodableResponseRollsBackIfItsObservationIsDisabled`

**Cost.** One observation for each such call.
