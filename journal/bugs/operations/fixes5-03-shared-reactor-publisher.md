# A Reactor operator wrote in another request's transaction

**Found by** a model, testing (fixes5/03).

**Symptom.** A debit in `cachedToken.map(...)` followed the outcome of the request that had fetched the token

**Cause.** The emitting thread runs the operators of all subscribers

**Fix.** The frames of Reactor's caches, shares and sinks count as dependent stages, so such a write is refused and rolls back. That also refuses the emitter's own operators. Sharing that an application builds with `Mono.create` is not recognized

**Test.** `CallFaultTest.operatorOfASharedPublisherDoesNotWriteInTheEmittersTransaction`
